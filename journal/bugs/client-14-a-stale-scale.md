# CLIENT-14: a prepared statement kept an old scale

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** JDBC reported scale 2 for `1.2346`.

**Cause.** The check of a cached result ignored modifiers.

**Fix.** It compares them, so the driver prepares again, as with PostgreSQL.

**Tests.** `--case CLIENT-14`.

**Cost.** None that was noticed.
