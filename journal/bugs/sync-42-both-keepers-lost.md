# SYNC-42: `reached_depot()` was true after both keepers of a photograph were lost

**How it showed.** Two depots had signed for a tablet's photographs. Both were lost, or one was restored from before them. The tablet still had the
bytes, and said that all was delivered. It is what was left of [PHOTO-3](photo-3-reached-depot-without-photographs.md).

**Cause.** An attachment with two receipts is released, and nothing records who gave them. So no loss could take them back.

**Fix.** When a node finds that a depot has been restored or has left, it owes again every released attachment that it wrote and still has. Any keeper
that has one answers with a receipt, and no bytes move.

**Tests.** The cases `reached_depot_hears_that_one_keeper_is_restored_and_the_other_lost` and `reached_depot_hears_that_both_keepers_are_revoked`.

**Cost.** After a depot's restore or departure, each of its tablets makes one offer for each of its own attachments that it has. It says "not yet", and evicts
none of them, until a keeper has answered.

**What is left.** An attachment that its author has evicted is lost with both of its copies, and is listed as `incomplete`. No node has its bytes then, so there is nothing to mend it from.

`evicted_photograph_is_lost_with_both_keepers` is its expected failure.

## A limit

In the case, the bytes were on three disks. The tablet evicted them as `--attachments-mb` told it to, and the other two were destroyed. To ask for a backup besides two keepers would pass this case, and fail the one that also loses that backup.
For any number of copies that lets a tablet evict, destroying that many loses the file, and never to evict breaks the limit on its disk. Parity across keepers only changes the number.
So the limit is in docs/guarantees.md, and the case now checks that the row stays, that reading fails, and that the loss is listed.
