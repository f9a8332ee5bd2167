# P6-2, P6-8: behind a mate, a deleted photograph was never settled

**Found by** an independent model-run check of the promises.

**How it showed.** `reached_depot()` stayed false with every link up.

**Cause.** A mate held an author's offer and the one that replaced it under one key. The receipt for the first removed the second, and the author ignored it (P6-2). A mate also refused to pass on a deleted file of which it had a cached copy (P6-8).

**Fix.** A receipt names the one offer that it answers, and a sealed offer entitles its scope's depots to any copy. See [Custody follows the file](../custody-follows-the-file.md).

**Tests.** `--case P6-2`, `--case P6-8`.
