# SYNC-992 (open): a late update of a row that only some depots have collected takes a repair

**How it shows.** A full depot logs "a peer has the same heads and other rows; repairing". Until that repair the depots' fingerprints differ. The row stays deleted, and both list the update with its key, before and after.
0.6.0 and `91728d2f` do the same.

**What it takes.** A row is inserted in scope 2 and moved to 1. A tablet of scope 1 updates it offline. The row is moved back and deleted. That tablet holds up the collection only in scope 1, so each depot collects
the row in scope 2 in its own time. The update arrives when one has and another has not.

**Cause, as far as we have read it.** A tombstone is in no fingerprint, which is what lets each node collect when it likes. The forwarded update makes the row no tombstone, so its old items count again where they are left.
In the case, one depot then has two items in scope 2 and the other six. Repair gives the first the other four. Two restored tablets' [late update](../syncing-with-0.6.md#a-repair-after-a-late-update) may be the same thing.

**No fix was built.** What a fingerprint covers must be the same as in earlier releases, and one depot cannot know that another has collected. So the only fix is that none does. Never to collect a row that has moved
[costs more](../witnesses.md#what-was-collected-stays-dead) than the repair does.

**Found by** a model that was looking for the rare repair in `releases_agree_after_each_upgrade_under_load`. That case can meet this bug too. 132 rounds of its workload with quick reunions gave no repair. With the tablets of one scope away
for some seconds, 4 of 4 runs did, within four rounds. Of 20 sequences on single rows, only the one above did.
Nor was there one in 6 rounds in which the absent tablets only deleted, or in 8 in which no row moved while they were away.

**It does not explain that case's one kept failure.** We first thought so. But in that run's history no row was moved out of scope 1 and deleted beside a late update. That case's traced repairs were all [SYNC-993](sync-993-a-relay-went-without-its-footing.md).

**Tests.** `late_update_needs_no_repair_if_only_one_depot_has_collected_its_row` is expected to fail. `late_update_is_listed_if_only_one_depot_has_collected_its_row` checks the result.
