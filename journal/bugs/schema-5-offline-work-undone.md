# SCHEMA-5: offline deletes, NULLs and new parents were undone by a migration, unlisted

**How it showed.** A row that a tablet had deleted came back in the copy of its table, a value that it had cleared came back in the copy of its
column, and a child that it had moved was taken back by a cascade.

**Cause.** None of the three late writes left anything that counted as a flaw.

**Fix.** All three are listed as `schema`.

- A late NULL in a dropped column counts, unless it is part of the row's insert.
- DROP TABLE deletes with the earliest version, and marks each row. A real delete beats that, and the mark then keeps the row listed and uncollected.
  So does a DELETE whose transaction may have copied the table (see SCHEMA-28) and also inserts into it.
- An UPDATE of a foreign key that has an action also keeps the value in a second cell (`choices.rs`), and the action notes which such value it saw.
  Giving the cascade the version of a conversion would have let the move win, but then two concurrent renumberings of one parent could have
  left its children with the key that lost.

**Tests.** The five cases of SCHEMA-5.

**Cost.** One more cell for each dropped row and for each such UPDATE. What is in a fingerprint has changed, so the formats on disk and between peers have.
A late delete or NULL is listed also where nothing was copied.

**After collection.** A restored node's delete was not listed if the dropped rows had been collected, since their marks had gone with them. That node is sent a live set,
and now marks the row again if its table is dropped and it has a delete that the sender has not collected (`gc/live_set.rs`). If someone had deleted the row before the drop
as well, nothing remembers that, and the late delete is listed needlessly.

The same goes for a table that has ever been emptied and filled again, by a depot or a tablet. Whoever collects a marked row keeps one death record for its table and scope (SCHEMA-72).
The tests are the cases whose names begin with `restored_tablets_delete`, and `late_delete_of_a_collected_row_is_listed_everywhere_until_dismissed`.

**A node that never catches up.** Nothing was listed if the late node handed its delete over and was lost before it had the live set. Whoever has collected the row now marks such a delete as it arrives
(`is_late_delete_of_copied_row`). The test is `restored_tablets_delete_is_undone_if_it_never_catches_up`. It costs one look-up for each delete of a row that the receiver does not have.

**Needless entries, reproduced.** Two cases in `cases_undo_entries.py` are expected to fail. In one, nobody had copied the dropped table. In the other, a transaction deleted a row that a tablet had deleted too, and its `INSERT ... SELECT` had read only the greatest key.

**Those are a limit.** A client of any node can read the table and insert constants in another, so the depot that drops it gets the same statements with a copy as without. With one, the entry is all that shows a deleted row has come back, and
[keeping the dropped rows](../removed-rows.md) does not replace it. The second case's statements are also those that give a row another key, if it is the greatest. To tell the two apart would take knowing which row each value came from, which is more guessing of copies.
Both cases now assert the entry.
