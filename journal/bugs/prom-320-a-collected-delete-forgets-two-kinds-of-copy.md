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
- **534073** is not fixed. A value was written after its row had moved, and was ended by a delete in a third scope. The deleter collected that before any other node had it, which the simulation forces and a roll call prevents.
  The original was still in its own scope, and no record of its end was left. docs/lost-updates.md has that limit, and the checker does not know it.
