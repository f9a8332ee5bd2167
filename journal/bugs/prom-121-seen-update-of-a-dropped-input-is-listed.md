# PROM-121: the random migrations took a rightly listed update for a false entry

**How it showed.** Seeds 800546 and 800574 ended with "listed, though it could have been kept", every time. Both passed with af501349.
In both, two depots ran the same rewrite that read another column: by `USING concat(c1, '/', c2)` in one, and by `DROP EXPRESSION` in the other. A client then updated the column that was read, the depots synced, and a depot dropped it.
The row was listed as `schema`, with the dropped value.

**Cause.** The check was out of date. Since 42f6bea7 a `USING` counts as a copy of the columns that it reads ([SCHEMA-1](schema-1-migration-erases-merged-rows.md)). A peer's later update is not in its result, so a drop
lists it, as [conflicts.md](../../docs/conflicts.md) says. Before, the value was erased. `drop_destroys_what_a_function_or_a_using_missed` has the same steps and demands the entry, so no node could pass both.
Read marks have no part in it.

**Fix.** The node is unchanged. The check now knows that reason (`Uncopied` in `lab/src/migrations/ledger.rs`), and demands the entry, with its value. So seed 800574 now fails with af501349, which loses the update.
It excuses no wrong value, and the seeds run the same statements as before.

Either outcome is accepted in two cases, which depend on the copy that the drop goes by. One is seed 800546, where the writer is one of several depots that ran the rewrite: a depot's own sessions count as seen
by its own copy, but not by the other's. In the other, a later rewrite has read the column again.

**Test.** `seen_update_of_a_dropped_input_is_listed` replays both seeds.

**Cost.** None.

**Second reading.** The entry is right. The winning rewrite lacks the update, which would otherwise go with its column, and conflicts.md says that a drop lists what a copy lacks. The new check was stricter than the old
in demanding that, and looser in the two cases above, where it took any entry of the row. It now takes only one that has the dropped value, unless the row has another reason.
Whether there is an entry still depends on which copies the dropping depot has heard of, which the check does not follow. `drop_goes_by_the_later_of_two_rewrites` fixes the outcome for each writer and dropper once both have synced.
