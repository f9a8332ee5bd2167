# SYNC-962: a drop that kept failing held every depot's batches back

Found by an independent model-run load test (`rush --lose tablets --seed 714004`), once.

**How it showed.** A regional depot had given a placed scope up, and then held all other depots' batches back for rows of that scope, for two minutes until its restart.

**Cause.** By its log, it handed the scope over every 5 s, and each drop failed because the scope's heads had moved meanwhile. A scope is not hidden while its hand-over is under way, so it stayed in sight, and no peer sent its rows.
The log does not say what moved the heads. We had first suspected stranded batches.

**Fix.** If a drop fails so while a batch is held, the scope is hidden (`sync/src/replica/task.rs`). The batch then no longer needs it.

**Test.** `a_scope_that_changes_during_each_hand_over_holds_no_batch_back`, in which commits move the heads. The run on real nodes was not repeated.

**Cost.** Such a scope's rows are rewritten once more.
