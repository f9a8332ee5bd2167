# STRATA-6: `VACUUM FULL` kept a value if a peer had just lost its link

**Found by** an independent model-run test of the store's segments.

**How it showed.** The statement succeeded, and the overwritten value was in a new file.

**Cause.** A silent connection is kept for ten minutes, and its session holds a snapshot.

**Fix.** The statement first ends each connection that is silent, or whose peer has not caught up within 5 s (`net/src/peer/old_snapshots.rs`). To end only the silent ones would have missed a link that had failed a moment before.

**Tests.** `--case STRATA-6`.

**Cost.** Those peers must connect again, and the statement can take 10 s longer.

**What is left.** The weekly rewrite ends no connection, so it can leave such a value until the next.
