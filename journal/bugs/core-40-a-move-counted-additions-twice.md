# CORE-40: a move counted a sum's additions twice

**Found by** an independent model-run test of the fixes of sync and privacy.

**How it showed.** After `USING round(qty)`, moving a row made 70 into 40.

**Cause.** The fix of ACCESS-3 stored what the column reads in its base cell, and the additions stayed.

**Fix.** It leaves sums alone.

**Tests.** `--case CORE-40`.

**Cost.** The original of a masked sum still goes with its row.
