# SEASONS-5 (open): a depot's own transaction is lost in a restore

**How it showed.** In one run of `record.py` on a loaded machine, batches were still held after 120 s. They waited for the rest of a transaction in the depots' scope and in scopes 1 and 3. A depot had been put back
twice, and the run's folders were gone. The same seed passed 13 other times.

**Cause.** That run loses a depot's folder only once another depot has every transaction of several scopes that its *clients* made. But a depot also makes such transactions by itself, some time after a change of the schema.
If only a tablet has its part of one when the depot is restored, the rest is lost, and the depots rightly refuse half. Two were reproduced on real nodes:

- The move of closed rows to their first scopes, once the last node has answered.
- The putting back of values that a cast had rounded, once that has lost a fork.

The run has both. Neither of our reproductions named the depots' scope, so the transaction of that one failure may be a third. No client's write is lost in either.

**What to do.** Call `siding.release`, as the message says.

**Not fixed.** The restored depot does the same work again, but under another writer, and nothing says that the one stands for the other. [Moves](sync-18-lost-old-half-of-a-move.md) have such a record, and it took two designs.
To commit each scope apart would do for the rounded values, but not for a move, whose delete is in the global scope.

**Tests.** `--case SEASONS-5`. The short runs in CI now keep the folders of a failure.
