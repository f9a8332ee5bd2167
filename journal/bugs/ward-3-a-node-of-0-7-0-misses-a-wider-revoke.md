# WARD-3: a node of 0.7.0 misses what a REVOKE covers beyond its topic

**Found by** a model's reading of the code while it fixed GRANT-3.

**How it showed.** GRANT-16 still shows on a node of 0.7.0 until it is upgraded, and on all nodes if a depot of 0.7.0 made one of the two statements.

**Cause.** 0.7.0 neither reads nor writes [the appendix](../revocations.md) of a cell.

**Fix.** None. A depot could state the outcome again in the old form, but that could defeat a rightful later grant on another depot.

**Test.** `--case WARD-3` is expected to fail.
