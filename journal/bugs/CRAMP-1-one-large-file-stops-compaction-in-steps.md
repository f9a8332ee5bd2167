# CRAMP-1: one large file in level 0 stops all compaction on a cramped disk

**Found by** an independent model-run test of compaction in steps.

**How it shows.** A table with several indexes is loaded in one commit, and its depot has a disk of 2.2 times the folder. Updates that add nothing then fill the disk, and get `53100` from then on.
No table is ever compacted. `docs/deploying.md` says that a disk can stay full only under one and a half times. 0.7.0, which went by levels, goes on.

**Cause.** `Tiers::gather` must take the oldest file of level 0, and only within half of what is free. `cut_up` and `push_down` pass over level 0. So an oldest file that is larger than that blocks every newer one,
while RocksDB's own compaction is off. Each commit leaves less free, so it never comes to fit.

**Fix.** If no step fits in half of what is free, one may take seven eighths. A file that is larger still needs more room.

**Tests.** `--case CRAMP-1`. Control: `depot_on_twice_its_folder_compacts_after_a_load_in_many_commits`.
