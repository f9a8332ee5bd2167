# What was known of the open bugs at `c5757dc3`

[The README](../README.md#known-issues) says which are open today, in users' words. This page keeps the tests, seeds and figures behind that list.

## With a test

| bug | the test that was expected to fail |
| --- | --- |
| SEC-19, 41 | `a_latecomer_cannot_delete_rows_that_0_3_0_scoped_through_a_mates_first_copy` |
| SEC-5 | `two_signed_cells_for_one_place_leave_no_difference` |
| SYNC-902 | `a_ring_of_regional_depots_takes_a_write_of_two_rows_that_a_merge_has_dragged` |
| STRICT-100 | `move_cannot_pass_beside_a_row_that_rests_on_a_late_change` |
| STORE-6 | `slow_copy_locks_a_damaged_tablet_out` |
| STORE-2 | `compaction_by_levels_sticks_on_a_full_disk` |
| STRESS-3 | `commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again` |
| PHOTO-23 | `memory_grows_with_the_number_of_values` |
| PHOTO-22 | `removed_photograph_of_a_moved_row_is_never_freed` |
| GROWTH-4 | `a_table_adds_little_to_a_first_sync` |
| SYNC-290 | `a_move_writes_no_more_heads_for_the_scopes_that_the_row_has_visited` |

## With no test yet

- A tablet that reaches a depot only through a mate can stay cut off, if it has a part of a transaction that a restored depot has lost, and rows have moved out of another part's scope. After a salvage, reads of their table fail too. `siding.release` does not reach it through the mate (SYNC-921).
- After `siding.release` of the lost half of a move that another move has beaten, the tablets of that half's scope can hold their depot's batches back for good (SYNC-931).
- A tablet that calls off a merge of interrupted transfers can hold its depot's later batches back, with nothing to release. By reasoning, a new connection ends that (SYNC-932).
- `siding.release` can report a release each time that it is called for a restored tablet, if that lost a write in a scope which it had given up (SYNC-933).
- Two mates can hold each other's batches for word of moved rows, if their only way to a depot is a third tablet (PROM-503). Nothing is lost, and it ends once a depot is in their own reach.
- `tests/cases/record.py --seed 9931` once left tablets and their depots [holding each other's batches](promise-checks.md#after-sync-920-930-and-940) for over two minutes. The cause is not known.
- Altered software may be able to keep its old scopes from lapsing, by reporting an earlier hand-over to a depot that has heard of neither that nor the later one. That is reasoned. Revoking or distrusting it still works.
- A new tablet downloads 0.7 kB for each member of the fleet, and every depot is connected to every other. Both [would hurt](growth.md#what-would-break-first-at-30000-tablets) at 30,000 tablets.
- A tablet may hold a depot's batch back for good if damage, its own or a mate's, has cost it a child that followed its parent back from a scope which it lacks. That is reasoned, and has not been seen.
- A batch that a tablet holds back for a move stays staged if its depot is restored to before it. Later batches pass it, but `siding.release` does not reach it (SYNC-610).
- Where a crew keeps overwriting each other's values and nobody dismisses them, sync takes about twice the CPU of 0.3.0 from the sixth week on, and 11% more bytes by the tenth.
  `ten_weeks_of_seven_mates` [measures it](lost-updates.md#cost).
- One tablet's return takes the depot [about 30% more CPU](../docs/benchmarks.md) than in 0.3.0.
- Large merges that keep rewriting the same rows pile up on disk until they pause for 3 s. Fifty rewrites of a whole table took a folder to 17 times its size. On a disk of the documented size the node can restart itself once instead, which ends its clients' connections.
- In `week-end --stall` on an overloaded machine, the depot's own commits had a p99 of 7 to 26 s. On an idle one, with one crew, it is under 10 ms.
- With 75 tablets back from a week, their depot showed everything after 80 s, not 60.
- A depot with 8 GB of rows on a disk of 24 GB once died while it was being read through after such a return. [The cause is not known](full-size.md).
- After `c5757dc3`, fault seed 7700 [took 79 s to agree](cost-of-many-moves.md) on about two cores.
- A fault run once missed its limit for agreeing, since [one round of its closing reads took one to two minutes](bugs/known-15-a-closing-read-took-two-minutes.md) (KNOWN-15).
- One fleet once took 102 s to agree (KNOWN-4), and one of 75 tablets once did not become ready. Their logs are lost, and neither has been seen again.
- A depot once finished no large merge for five minutes (PROM-221). A silent peer could cause that and no longer can, but nothing proves that it did.
- An urgent transaction with a move goes with the backlog. [Our one attempt](urgent.md#moves) stalled regional depots.
- A restored depot can still need `siding.release` for the old half of a move, after a transaction of over 128 scopes and once in 64 writers, or for its copy of its own update (SYNC-18, 52).
- So can one that has lost a transaction which deleted a moved row and also wrote other rows, if a tablet has the delete in the row's old scope (PROM-101).
- `tests/cases/record.py` reports a rightful wait for `siding.release` as a violation, if a move has split a lost depot's transaction (PROM-78).

## Three seeds that fail at `d5892618`

They are 3 of about 25,800 new seeds of the simulation. None is fixed. The experiments below were not kept.

### 8565033 of `urgent_transactions_tear_nothing`: a losing value leaves the list

This is a bug in the product, [PROM-870](bugs/prom-870-an-old-mark-ends-a-new-edit.md). Transaction 79 loses column 16 to transaction 132, which never saw it. Its edit is then removed from every node, so the check fails with "listed and lost".
The row's winner is right. `SIDING_ROW=04733724` traces it:

1. Node 2 makes its edit number 1 of that column. Node 3 replaces it, which leaves a mark for that number.
2. Depot 0 has had neither, and drops the row's marks up to a time after that mark's. Its `MARKS_DROPPED` cell has the greatest number that *it* knows, which is 0.
3. Node 2 gets that cell and drops the mark, its last trace of the number. Transaction 79 takes number 1 again (`Editor::assign`), which the cell was meant to prevent.
4. Depot 1 still has the old mark. `marks_to_keep` renews it when the drop comes, and it then ends the new edit everywhere.

We first blamed step 4, which serves urgent transactions. With that renewal turned off the seed fails alike: depot 1 never keeps the new edit, and later writes an erasure of it (`erasures_of_replaced`, by reading).
So the cause is the reused number, and it probably needs no urgent transaction. `marks.rs` says that a node which was away lists "too much, and never too little". That is false here.
In this seed, node 3's repeat of the same value happens to stay in the row.

The simulation drops marks within a second. By reading `tidying.rs`, a real depot does so once a row has 16 marks and repeats that are 30 days old, and waits for the other nodes only if the row has stubs.
So it takes a mark whose time is 30 days old, for an edit that the depot has not had, with a number above all that the depot knows in that row. The edit's node must then write the column again in the same run.
It has not been tried on real nodes. Sums and other merge policies were not examined.

### 8345054 of `urgent_transactions_tear_nothing`: the check does not know a custodian

This is a mistake of the check. Node 6 keeps an attachment of node 4, whose row has moved out of its scopes and was overwritten there. The fleet has one keeper.
Printing the receipts shows that node 6 has it in custody (`Owed`, then `Reached`), and is told that it is obsolete. It has room, so it waits for a second keeper's word, as [PHOTO-131](bugs/photo-131-freed-on-one-keepers-word.md) intends.
Four more hours or a restart do not free it. `is_answerable` excuses only an author, a former keeper, and a value that was once ordinary. Nothing is lost, and the file counts against the node's limit.

Why node 6 took custody was not traced. `record_for` does so for bytes that come ahead of their row.

### 8370034 of `moves_late_scoping_restores_and_salvage_hold_when_crossed`: a crash hides an allowed pass

This is a mistake of the check, like SYNC-923 and SYNC-975. The restored depot 1 shows transaction 29, one insert, without an unrelated row that its author could have read.
It showed 29 while it held back a batch of the regional depot 5, which had that row. [The guarantees](../docs/guarantees.md#whole-transactions) allow that.
The depot then crashed before any check had noted the pass. After the restart it awaited nothing, so the check found no excuse.
The seed passes to its end if `disturb_node` calls `check_causes` just before a crash. The very step that applied 29 was not traced.
