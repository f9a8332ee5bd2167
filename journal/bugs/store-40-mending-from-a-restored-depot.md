# STORE-40, STORE-41 and STORE-50: mending from a restored depot

**How it showed.** The fault run with seed 72013 never converged. A damaged tablet took its new copy from a depot that had just been restored.

- STORE-40: from then on the depots held back its mate's batches, waiting for a place that no node would ever reach.
- STORE-41: a row that all had deleted and collected was back, with nothing listed, if no other node held its scope.
- STORE-50: the salvage listed rows as lost that the other depots had.

**Cause.** The restored depot had missed deletes that the tablet had collected. A sound tablet would have sent it a live set, but the salvage could make none.
So it left out all heads of those scopes, and saved their cells under new places. The mate still had the tablet's signed head in one scope, which needed the old place in the other.
And the salvage took the first whole copy, however old.

**Fix.**

- The salvage makes a live set of the damaged database (`repair/missed_deletes.rs`), and keeps the heads and places. Where a row and its item are both unreadable, the note of collected places decides (STORE-23).
  So it does where a row may be missing for another reason: an earlier salvage has listed a loss, or the scope may have been given up. The first form of this fix emptied such a scope
  (`salvage_takes_no_row_for_collected_because_its_scope_was_given_up`).
- Where no live set can be made, the heads are left out as before, and the rows that the note names are deleted anew. If others may be back, a loss is listed.
- If rows are unreadable and the copy is short of what the damaged database had from other nodes, the node waits up to 10 s for it to catch up.

**Tests.** `mate_waits_for_places_that_a_salvage_gave_up`, `mending_from_a_restored_depot_revives_a_collected_row`, `mending_from_a_depot_that_is_catching_up_lists_a_false_loss`,
and `whatever_is_damaged_a_restored_depot_brings_no_deleted_row_back`, `salvage_removes_*` and `salvage_does_not_vouch_for_a_row_whose_delete_is_lost` in `store/tests/store/damage.rs`.

**Cost.** Logins are refused for up to 10 s longer. The damaged files are read through once more, and their rows once again if the copy has missed deletes.

**A remainder, fixed later.** With no live set, all heads of the scope were left out, although only one lane had a hole. Heads in other scopes still needed them, so the tablet itself could be held back too. Now a lane keeps its head unless it has such a hole itself,
or has collected places that neither the copy covers nor the note names (`own_writes_keep_their_places_when_another_nodes_delete_is_lost`, `salvage_gives_up_places_that_its_own_heads_need`).

**What is left of STORE-40.** In those two cases, and if their head is unreadable, own writes still get new places. A head that covered a lost delete would keep every peer from sending it.
A mate can then wait until `siding.release`, which `release_ends_the_wait_for_places_that_a_salvage_gave_up` shows to work. `own_writes_keep_their_places_when_an_own_delete_is_lost` is expected to fail.
A whole fix has the node tell its peers which places it has given up. That must count before the batch that brings it is applied, as only the membership does, and would let a thief add statements without end. It was not built.

**What was left of STORE-50** is [STORE-63](store-63-a-copy-that-stays-behind.md).

**Second reading (f82f3203).** Nothing is weaker. The test that lost its mark has the same body, the older cases take the same steps, and what is left has its own expected failure.
The case of the release shows only that the mate waits 5 s without it, so it would also pass if the wait ended by itself within the next minute.

**How it ended.** The node now releases the places that it gives up ([the rule](../salvaged-heads.md)), so `nobody_waits_for_places_that_a_salvage_gave_up` is the case of the release without the release.
The open test demanded a head over a lost delete, which is the cause of STORE-163. `a_lane_that_has_lost_an_own_delete_is_given_up_and_its_later_writes_are_kept` replaces it.
A mate still waits for half of a transaction of which the salvaged node has no trace, or if no head of that writer can be read.
