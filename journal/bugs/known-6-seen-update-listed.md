# KNOWN-6: an update that its delete saw was listed as `update_delete`

**How it showed.** A tablet updated a row and deleted it, and the row was collected. After two restores the update passed a held batch,
and every node listed it for good. `siding.settle` of an update that had also come by sync did the same.

**Cause.** Passing and settling give a write a second place. The sieve and the live set judged by place alone, so it counted as late.

**Fix.** Each head has the time of its writer's latest transaction. A cell of a collected row that somebody other than its author has placed is
dropped if the author's head has passed its time. This is not done for a row that has moved, where the cell may have been forwarded from another scope.
The first form of the fix missed a row whose moves had been collected too, and lost a listed update in seed 13000111 of the moved rows.

**Tests.** The case `seen_update_listed_after_overtaking`, `an_update_that_is_announced_twice_is_not_listed_if_its_delete_saw_it`, and
`an_update_that_is_settled_after_its_row_was_collected_is_listed_only_if_the_delete_missed_it`.

**Cost.** Heads and live sets change on disk, in backups and on the wire: about 8 bytes more for each head.

**A loss that the fix brought.** A head also passed the times of transactions that its writer had *refused*. If an administrator settled the copy of one, its
update of a collected row was dropped unlisted. A head now names the refused transactions that a peer was sent a copy of, up to 32 in one run, at 8 bytes each.
After more than that it vouched for no later time in that run. It now [goes on with new writers](left-2-a-settled-refusal-passed-for-collected.md).
The test is `a_refused_update_that_is_settled_after_its_row_was_collected_is_listed`.

**A row that has moved.** The author's head says nothing there, since the cell may have been forwarded. But the delete stays for good in each scope that the row was moved to, with the digests of what it saw.
Those kept the write out of `siding.conflicts` only on nodes that hold such a scope. Such a node now erases the write, so the others agree (`erasures_of_seen_writes` in `store/src/crdt/location.rs`).
The test is `a_settled_update_of_a_row_that_has_moved_back_is_not_listed_if_the_delete_saw_it`. A row that was inserted before its table had scopes is collected everywhere, and is not helped.

**What is left.** The other order: the delete saw only the second announcement, the row was collected without the author (which takes a revocation
or a restore), and the author's own arrives afterwards. Nothing remembers what that delete saw, so the write is listed. This is marked as open: `an_update_is_not_listed_if_the_delete_saw_its_settled_copy`.

It cannot be mended with what nodes keep today. Had the deleter never been sent the settled copy, and had another write of the same keeper been at that place, it would have the
very same heads and no row, and the update would have to be listed. Listing is the safe side.

**A fix that was tried, and undone.** `Store::collect` passed over a tombstone until the heads covered the author of each write that it had erased. The open test then passed, but three things failed.

- The author of a settled copy is usually gone for good. Its row's tombstone was then never collected.
- Tombstones stayed where nothing had been settled too. The simulation of wrong clocks and forged versions ended with "tombstones are left" in seeds 25, 45, 205 and 345.
- If the deleter first overwrote the settled value, the tombstone no longer named its author. It was collected, and the update was listed as before.

That does not show that no fix is possible. If a keeper's heads named the transactions that it has settled, and live sets carried those, the two histories would differ. It has not been built.
A mistake there drops a late write unlisted, as two earlier forms of this fix did, where the bug only lists one too many.

**How it ended.** A depot keeps the erased updates of the rows that it collects ([the rule](../salvaged-heads.md)), and the open test passes unchanged. The update is listed as before once no depot has the record, which lasts a year.

**The rest, reproduced** by a model-run test on real nodes. The record is in no backup. `restored_depot_lists_a_settled_value_that_it_deleted` is expected to fail, and passes without the restore. To put the records into backups might close this, PROM-70 and SYNC-600 for a backup from after the collection. That was not tried.

**Fixed in 0.6.0.** A backup has the records ([the rule](../own-records.md)), and the case passes.
