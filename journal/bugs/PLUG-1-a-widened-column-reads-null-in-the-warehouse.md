# PLUG-1 (open): a widened column reads NULL in an older snapshot of the warehouse

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A reader of the warehouse, under load and faults, got NULL for the sum of a `NOT NULL` column. Its REPEATABLE READ transaction had begun before the export followed an `ALTER ... TYPE bigint`. After `varchar(20)` becomes `varchar(40)`, such a report counts no open defects. No error is raised, and the depot never had that state.

**Cause.** The export drops a column whose type has changed, adds it again, and then replaces all rows (`changes_of_columns` in `export/src/reshape.rs`). An older snapshot sees the old rows under the new column.

**Fixed in part.** A `varchar`, a `numeric` or a time that only gains room is altered, which PostgreSQL does without a rewrite.

**Open** for every other change, such as `int` to `bigint`. PostgreSQL has no statement that gives an older snapshot's rows values of a new type: its own rewrite shows that snapshot an empty table. The export could fill a second
column, commit, wait for all older snapshots to end, and only then swap the two. One long report would then stop the export, and the case, whose report stays open, could not pass. That was not built.

**Tests.** `--case PLUG-1`.
