# SCHEMA-4 and PROM-2: a snapshot was read with a newer schema

**How it showed.** After a peer's migration, a REPEATABLE READ transaction read NULLs, an empty table or half of the change.
`pg_dump` wrote that, and exited with 0.

**Cause.** The rows were pinned, but the catalog was always the newest.

**Fix.** Such a transaction keeps its schema once a peer's change of it arrives, so a reader finishes with its own snapshot. If it writes
a table that has changed, it gets 40001. It still sees its own node's DDL, as in PostgreSQL, until it reads a table which that has rewritten or
replaced (see SCHEMA-26). It then goes back to its snapshot's schema: failing the read instead broke the fault run. A stable function whose caller's snapshot is older than such a change gets 40001.

**Tests.** The cases of SCHEMA-4 and PROM-2.

**Cost.** Those retries.
