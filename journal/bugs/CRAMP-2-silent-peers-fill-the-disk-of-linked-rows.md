# CRAMP-2: silent peers still fill a depot's disk if `rows` links to it

**Found by** an independent model-run test of compaction in steps.

**How it shows.** `rows` is on a disk of its own, of five times its size. Three tablets lose their signal one by one while other regions are updated. No connection is ended, and the depot's updates get `53100`.
With the whole folder on that disk, the rows stay at 20 MB. It is what is left of [BRINK-5](BRINK-5-silent-peers-pinned-a-depots-disk.md).

**Cause.** `end_costly` in `net/src/peer/old_snapshots.rs` asks how much is free at the data folder, and the replaced segments are in `rows`.

**Fix.** The room is measured where the rows are. So is the room for folding.

**Tests.** `--case CRAMP-2`. Control: `silent_tablets_leave_a_depot_the_disk_that_its_whole_folder_links_to`.
