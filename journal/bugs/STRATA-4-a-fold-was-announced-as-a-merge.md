# STRATA-4: a fold beside a node's own commits was announced as a merge

**Found by** an independent model-run test of the store's segments.

**How it showed.** On a node that had never had a peer, `siding_merges` got a notification a second while one client updated 1,000 rows.

**Cause.** A fold writes again the rows that are committed while it runs. Their tables were then noted as merged, as for any change that is no client's.

**Fix.** A change that alters no row notes none. The commits and merges that it catches up with have told of their own.

**Tests.** `--case STRATA-4`.

**Cost.** None.
