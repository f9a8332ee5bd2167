# RECORD-5: a tablet that is given a region back shows no rows, or half of a transaction

**Found by** an independent model-run check of a record of clients' requests.

**How it showed.** It showed nothing for the whole download, or a visit without the asset of the same transaction.

**Cause.** It put off the region's hidden scopes, but asked for the periods that had been opened since. That gain passed for the new copy.

**Fix.** It puts off all periods of a region of which it shows nothing.

**Tests.** `--case RECORD-5`.
