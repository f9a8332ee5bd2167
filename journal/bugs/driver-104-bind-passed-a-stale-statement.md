# DRIVER-104: Bind passed a statement whose columns had changed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After a migration, postgres.js gave its application `0A000`. It prepares again only if Bind fails.

**Cause.** The columns were compared at Execute.

**Fix.** Bind compares them too, and plans again if the schema has changed. A prepared `FETCH` takes the columns of its cursor at each Bind.

**Tests.** `--case DRIVER-104`.

**Cost.** One more comparison of the columns for each Bind, which was not measured.
