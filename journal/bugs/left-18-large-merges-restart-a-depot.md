# LEFT-18: large merges restarted a depot on a disk of the recommended size

**Found by** the full-size runs, three of four of which ended so.

**How it showed.** A tablet rewrote all its 200,000 rows again and again. The depot's database settles at 33 MB. On a disk of 132 MB it restarted itself after five to seven updates, and cut its clients off once.
On one of 187 MB it got through 30, with a peak of 82 MB. The tablet was in sync afterwards in each run, and no node died, so LEFT-33 was not reproduced.

**Cause.** The node changed to compaction by levels once less than one and a half times its files was free, and one merge's new layer and files came to that. RocksDB changes its style only when it is opened.

**A failed attempt.** Compaction was no longer put off on a disk that is short of room. The depot still restarted, after seven updates, so that was taken out.

**Fix.** There is one style, and a node [compacts in steps](../compaction-in-steps.md) while its disk is cramped. The restart is deleted.

**Tests.** `--case LEFT-18`, and the unit tests of `rocks/compaction_steps.rs`.
