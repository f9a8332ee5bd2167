# LEFT-18 (open): large merges restart a depot on a disk of the recommended size

**Found by** the full-size runs, three of four of which ended so.

**How it shows.** A tablet rewrites all its 200,000 rows again and again. The depot's database settles at 33 MB. On a disk of 132 MB it restarts itself after five to seven updates, and cuts its clients off once.
On one of 187 MB it got through 30, with a peak of 82 MB. The tablet was in sync afterwards in each run, and no node died, so LEFT-33 was not reproduced.

**Cause.** Tiers grow to twice the live data, and the node changes to levels once less than one and a half times its files is free. So tiers can need five times the live data. RocksDB changes its style only when it is opened.

**What was tried.** Compaction was no longer put off on a disk that is short of room. The depot still restarted, after seven updates, so that was taken out.

**Not tried.** To begin with levels on any disk under five times the database would spare this case, but not a database that grows, and it would slow the merges on every disk of the recommended size.

`large_merges_restart_a_depot_on_a_disk_of_the_recommended_size` is expected to fail, and is run by hand.
