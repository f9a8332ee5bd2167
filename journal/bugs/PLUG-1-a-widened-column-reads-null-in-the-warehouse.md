# PLUG-1 (open): a widened column reads NULL in an older snapshot of the warehouse

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A reader of the warehouse, under load and faults, got NULL for the sum of a `NOT NULL` column. Its REPEATABLE READ transaction had begun before the export followed an `ALTER ... TYPE bigint`. After `varchar(20)` becomes `varchar(40)`, such a report counts no open defects. No error is raised, and the depot never had that state.

**Cause.** The export drops a column whose type has changed, adds it again, and then replaces all rows (`changes_of_columns` in `export/src/reshape.rs`). An older snapshot sees the old rows under the new column.

**Open.** PostgreSQL lengthens a `varchar` without a rewrite, so `ALTER TYPE` would be right there. Its own rewrite of an integer shows such a snapshot an empty table, which is what the export meant to avoid.

**Tests.** `--case PLUG-1`.
