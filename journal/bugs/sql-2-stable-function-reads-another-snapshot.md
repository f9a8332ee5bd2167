# SQL-2: stable function reads another snapshot

**How it showed.** `INSERT INTO statuses ...; ALTER TABLE ... USING status_id(status)` in one transaction stored NULL in every row. Defaults and
checks in ALTER TABLE and COPY, EXECUTE's arguments, deferred triggers, held cursors and suspended portals read the wrong snapshot too.

**Cause.** The runner kept one current snapshot, which only queries and writes renewed.

**Fix.** Every statement, from a client or in a function, starts by forgetting it, and so does each deferred trigger. A running query carries its own
snapshot and puts it in force for each row, so no caller has to remember to.

**Tests.** The cases of SQL-2, and the script `procedural/stable_snapshots`.

**Cost.** None.
