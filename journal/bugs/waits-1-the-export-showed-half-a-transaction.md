# WAITS-1: the export showed half a transaction

**Found by** an independent model-run test of waits.

**How it showed.** A regional depot had one half of a transaction, and the other half's table was in doubt. The export copied the one half.

**Cause.** The feed looked for doubts only in tables that had changed, and the half that is missing changes nothing.

**Fix.** The feed fails while any table is in doubt.

**Tests.** `--case WAITS-1`.

**Cost.** A regional depot's export waits for as long as the doubt lasts.
