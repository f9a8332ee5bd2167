# TOOLS-204: a settled transaction was not owed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An offline tablet settled the transaction of a lost mate. It had the only copy, and `reached_depot()` was true.

**Cause.** Settling skips strict mode's gate, as the node's housekeeping does, and only gated commits were counted.

**Fix.** It is counted like a client's commit, and takes a number.

**Test.** `--case TOOLS-204`.

**Cost.** None known.
