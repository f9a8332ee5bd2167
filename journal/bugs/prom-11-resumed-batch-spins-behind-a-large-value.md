# PROM-11: a tablet opens rounds without end, and takes nothing more (open)

**How it showed.** A tablet fetched a backlog from its depot, and the rest from a mate. The depot's batch turned out to have a large value. The tablet then opened thousands of
rounds a second with the mate, sent none of them, and showed no more rows until it was restarted. Seed 1011 of `record.py`. 737ac3f does not have it.

**Cause.** Since PROM-1, a round starts again if another peer's transfer that it counts on waits for large values (`Receiver::collect`). A round that resumes a transfer
counts on all that this one stands for, whatever they wait for (`Round::new`). So each new round is at once found broken.

**To try.** Do not resume a transfer that stands for another peer's which waits for large values.

**Test.** The case `resumed_batch_behind_a_large_value_spins`.
