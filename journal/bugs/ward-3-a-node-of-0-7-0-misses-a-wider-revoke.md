# WARD-3: a node of 0.7.0 misses what a REVOKE covers beyond its topic

**Found by** a model's reading of the code while it fixed GRANT-3.

**How it showed.** GRANT-16 still shows on a node of 0.7.0 until it is upgraded, and on all nodes if a depot of 0.7.0 made one of the two statements.

**Cause.** 0.7.0 neither reads nor writes [the appendix](../revocations.md) of a cell.

**Fix.** A full depot [echoes](../revocations.md#echoes) the outcome in the old form. That was first rejected because it could defeat a rightful later grant on another depot, which an echo cannot: only 0.7.0 counts it.

**What is left.** If a depot of 0.7.0 ran either statement, the grant stays on all nodes. Its cell does not say what it had seen, so a concurrent grant on a column has the same bytes as the usual one that follows a `REVOKE ALL`.

**Test.** `--case WARD-3`, of which one is expected to fail.
