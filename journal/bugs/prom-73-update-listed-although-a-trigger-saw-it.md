# PROM-73: an update was listed although the delete's trigger saw it

**How it showed.** A transaction queried a table, wrote something, and then deleted rows of that table, here by a cascade. A peer's update that arrived after the query was listed as `update_delete`, although
it was there before the delete, and a trigger had stored or reported it. Nothing was lost. Seeds 2010, 3003, 3009 and 3012 of `record.py`. A child that a peer had just inserted was listed in the same way.

**Cause.** The last fix of [SCHEMA-28](schema-28-copy-and-delete-destroyed-merged-rows.md) brought it. Such a transaction may have copied the rows through its client, so all that came after its first query counts as unseen,
unless a later query shows it. A trigger did not count as one.

**Fix.** It does, for the fields of `OLD` that it has in fact inserted or put into a `RAISE` (`sql/src/procedural/passed_on.rs`). A field that it only tests, or a step that did not run or was undone, counts for nothing:
the update would be in no copy.

**Tests.** `update_is_listed_although_the_deletes_trigger_saw_it`, and `delete_has_seen_just_what_its_trigger_passes_on` for both sides.

**Cost.** Only once a merge has changed a table that the transaction has queried: its deleted rows are kept twice until their triggers have fired.

**The safe side.** A value that goes by way of a variable, a transition table, an UPDATE or dynamic SQL is not followed, and neither is one that a second query only aggregates. Its update is listed.
