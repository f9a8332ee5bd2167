# DRIVER-201 and DRIVER-202: `ONLY` and `tableoid` on an imported partitioned table

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After an import, `DELETE FROM ONLY parent` deleted every row, and so did one that spared a partition by `tableoid` (201). An upsert on a partition's own key gave `42P10` (202).

**Cause.** The import makes one plain table, which did not know that it had been partitioned. A partition's key becomes a partial index, and the view's condition did not count towards choosing it.

**Fix.** The import labels the table, and both then fail with `0A000`, on inner levels too. `pg_dump` may still say `ONLY`. A view's checked condition counts towards a partial index.
A deferrable key now fails only an upsert that comes to it, as in PostgreSQL. `TRUNCATE` of a partition still fails, and the report now says so.

**Tests.** `--case import_partitions`.

**Cost.** Such a table has a security label, which a dump for PostgreSQL must leave out. Nothing tells which tables an earlier release has imported, so those need the label by hand.
