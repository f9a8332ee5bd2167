# PROM-18, SYNC-50: a late row that two nodes moved was shown with a NULL key

**How it showed.** A table had been given its scopes, and a late row arrived in the global scope. A depot moved it to region 3, while a tablet moved it to region 1. The tablet then showed the
row with NULL in its key and its other columns, until a node that holds both regions had heard of both moves. Seed 1039 of `record.py`, and probably 1035. 737ac3f has it too.

**Cause.** The depot's `withdrawal` (`tables/src/read/locator.rs`) erases the values in the global scope, and keeps them as conversions in region 3. The erasures reach every node, and beat the tablet's
copies in region 1. The tablet's move wins, so it shows the row, and it lacks region 3.

**Fix.** A withdrawal's erasure is marked (`Cell::withdrawal`). While the row lives, it hides nothing in its other fragments and is not forwarded. The erasures of a delete or of a dropped column count as before.

That alone was not enough: seed 1039 failed again (SYNC-50). The withdrawal can overwrite the tablet's values before they are copied, if it is merged under the transaction that moves the row, or if that
keeps the row in the global scope by giving it a parent there. Such a row is out of sight, as if the depot's move had won, until a node that has the values has forwarded them.

**Tests.** The case `late_row_that_two_nodes_move_reads_null`, and `a_withdrawal_leaves_a_row_its_values_where_another_node_has_moved_it`, where the depot has a later edit than the tablet.
For SYNC-50, `a_row_that_is_withdrawn_under_the_transaction_that_moves_it_is_never_shown_empty` and
`a_withdrawn_row_that_another_node_keeps_in_the_global_scope_is_never_shown_empty`.

**Cost.** One byte for each column in the stub of a row that a fleet has given a scope. It is a change of format: older stubs have no mark, and behave as they did.

**What was left.** That is judged by the insert's values. If every one of them had been overwritten before the withdrawal, the row can still read NULL for a while. To wait for later writes too would hide a row
for good once such a write is lost with its depot.

`a_withdrawn_row_whose_inserted_values_were_all_overwritten_is_never_shown_empty` shows that in the store, for a row that is kept in the global scope, and is expected to fail. On real nodes, such a row that was withdrawn
under the transaction that moved it kept its values, in READ COMMITTED and in REPEATABLE READ. No other fix was tried.

**How it ended.** No node moves a row out of the global scope any more, and none writes a withdrawal: see [closing.md](../closing.md). The case now asserts that the tablet's move is refused, and that it shows the whole row until that leaves. Unsent work of 0.3.0 can still meet as described, until a depot has heard of both. So the store's test stayed an expected failure, as `a_row_that_0_3_0_withdrew_after_overwriting_all_its_values_is_never_shown_empty`.

**The rest of it.** The rule no longer asks whose values were withdrawn. A withdrawal takes all values at once, and a move copies all at once, so a row is whole if it has a copy of any. One that has none, and has a column with only a withdrawal, is out of sight.
That test now passes, and so does `a_row_is_not_shown_with_only_the_values_that_were_written_after_its_withdrawal`, where the row had the mover's new value and NULL beside it. Both failed before.

The objection was that such a row would wait for good if the values are lost with their depot. But a full depot knows when that is so, since it gets half of a withdrawal only by a release. It then writes NULLs with the least version that shows,
so the real values still win (`a_row_does_not_wait_for_good_for_withdrawn_values_that_were_lost_with_their_depot`). A row with no value at all stays out of sight, and the release has listed its transaction.

The simpler rule, to wait while any column has only a withdrawal, was dropped on paper. A row that 0.3.0 rescued has such a column wherever the lost depot had filled in a NULL, and would have vanished at the upgrade, which writes no cells.

**Rows that 0.3.0 rescued** still vanished once every copy in them had been overwritten, before the upgrade or after (`a_row_that_0_3_0_rescued_stays_in_sight_when_its_last_copy_is_overwritten`). By reading, that could be for good, since a depot
that had copies in its own scope saw no need for NULLs. A row is now whole as well if it has been written in its new scope by another transaction than its move, or has been moved back. And a depot writes the NULLs whatever copies it has.

A row that 0.3.0 showed in part, and that a user updated in that state, has the same cells as a rescued one on its tablet. So it stays as 0.3.0 showed it until a depot has heard of it.

**The rest, reproduced** by a model-run test on real nodes. On 0.3.0 the user moved such a row to the tablet's scope and wrote it again. After the upgrade its other column reads NULL until a depot has heard. `row_that_0_3_0_showed_in_part_stays_so_after_an_update` is expected to fail. A row that was only updated in the global scope did not show in part. No fix was tried.

**In 0.6.0** the rest is a stated limit, with a case of what happens ([earlier-releases.md](../earlier-releases.md)).
