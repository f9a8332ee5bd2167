# DRIVER-26: the export multiplied yen by 100

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** 500 read as 50000 under `ja_JP`.

**Cause.** The fix of CLIENT-3 checked the currency only in the import.

**Fix.** The export refuses too.

**Tests.** `--case DRIVER-26`.

**Cost.** None that was noticed.
