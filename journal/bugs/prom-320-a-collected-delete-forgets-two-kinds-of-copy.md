# PROM-320: two kinds of copy are listed although a collected delete had seen them

**How it showed.** Seeds 413030 and 481011 of `moves_that_go_ahead_tear_nothing`, at `9eb10fe4`, each ended with a value in `siding.lost_updates` that a delete had ended. Both deletes were collected without a node that had the value.

| the copy | why it passed for a late write | fix |
| --- | --- | --- |
| A parcel brought the value again, at a reissuer's dot. Another delete, which had not seen it, was still there. | A deleted row may have moved, so no cell of one was judged by its author's head. | An edit says where it was written. A reissued one in that scope is judged by its author's head (`Repeats` in `write/live_set.rs`). |
| A tablet moved the row, with the value as a rival, and then lost the old scope. | It gets no live set, so nobody who had the row wrote its epitaph. The depot inferred one, which named only the winners. | An inferred epitaph also names the edits that have come in the old scope and are gone from it (`write/leftovers.rs`). |

**Tests.** `a_late_parcel_lists_no_value_that_a_collected_delete_saw_although_another_delete_did_not` and `a_late_move_by_a_tablet_that_then_loses_the_scope_lists_only_what_the_collected_delete_missed`.

## Two other seeds of that search

Both are of `urgent_transactions_tear_nothing_and_lose_nothing_in_any_kind_of_run`.

- **462050** reported a torn transaction, wrongly. A node wrote a row, deleted it and collected it. It then got the row's fragment in another scope, which was deleted too. The checker knew a collected part only by a death record, and a node that
  has not heard of the move leaves none. It now also accepts a later delete in the write's own scope that has been collected, if the row is deleted and has no root there.
- **534073** is [the limit](../../docs/corner-cases.md#lost-updates) for a value that was written after its row had moved. The checker does not know that limit, and has met it once in 15,507 seeds.

## Seed 534073, traced

1. A row is inserted in the global scope and moved to Y, where the value is written. A restored node moves the row to X instead.
2. Two nodes each copy the value to X. A tablet of X gets one copy, and the depot keeps the other.
3. The tablet deletes the row, and collects it before any other node has the delete. The simulation forces that. With a true roll call, every other node would have to be restored afterwards.
4. The tablet's live set covers neither the original nor the depot's copy. So the depot takes the value for one that the delete missed, and lists it.

`a_value_that_a_collected_delete_saw_in_another_scope_is_listed_only_if_no_witness_is_left` shows the limit with true roll calls. The value is listed only if both depots and the tablet of its scope are all restored to before the delete.

| way to remove it | against it |
| --- | --- |
| List no such value | Unsound. The depot gets the same live set if the deleter never had the value, which is then truly lost. |
| Digests of what the delete saw, in each death record | They would stay for good, and cross with every live set. |
| Never collect a fragment that has ended another scope's edit | Such rows would stay for good in every scope, of dropped tables too. |

We kept the limit. It errs towards one entry too many, all nodes agree on it, and it can be dismissed.
`a_value_that_a_collected_delete_saw_in_another_scope_is_not_listed` is its expected failure.

## Fixed in 0.6.0

It was no limit: the tablet had seen the end of the value, and forgot it. The table above lacks a way that sends nothing and keeps nothing for good.

Any node now keeps a depot's record of last writes for a moved row whose collected fragment has a mark, or an edit from another scope. A node that has missed the delete announces a stand-in for it when it gets the death record.
The tablet answers that stand-in with the erasures and marks of its record, and forwarding does the rest (`answer_stand_in` in `gc/last_writes.rs`). The record expires after a year, and is in backups.

Our first form answered only in the scope of the stand-in. A row that was born unscoped gets its stand-in in the global scope, so that failed. The tablet now answers in each scope where it has a record.

**What is left.** The value is listed if every node that has seen the delete is restored to before it, or if the restores come over a year later. The expected failure passes, and the test of witnesses now demands that nothing is listed.
