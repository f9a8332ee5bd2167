# TRACE-6: a depot advises a release, and does not name the tablet that has the rest

**Found by** an independent model-run tracing of unexplained failures.

**How it showed.** The rest of the transaction was in an aged period, and the message named nobody.

**Cause.** It looked for members that are to hold that period now.

**Fix.** It names those that hold its region.

**Tests.** `--case TRACE-6`.
