# CORE-40: a move counted a sum's additions twice

**Found by** an independent model-run test of the fixes of sync and privacy.

**How it showed.** After `USING round(qty)`, moving a row made 70 into 40.

**Cause.** The fix of ACCESS-3 stored what the column reads in its base cell, and the additions stayed.

**Fix.** It leaves sums alone.

**Tests.** `--case CORE-40`.

**Cost.** A migration now replaces what its `USING` masks. But a sum's original still goes with its row if a cast has only rounded it, or an earlier release masked it. Both have expected failures.

**In 0.6.0** the migration [replaces what a cast rounds](../rounding-casts.md) too, so no sum can have such an original unless an earlier release made it.
A full depot mends one that was masked when it is upgraded. That case passes with 0.4.0's binary, and is no longer expected to fail.
