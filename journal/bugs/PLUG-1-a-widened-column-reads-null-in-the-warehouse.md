# PLUG-1 (open): a widened column reads NULL in an older snapshot of the warehouse

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A reader of the warehouse, under load and faults, got NULL for the sum of a `NOT NULL` column. Its REPEATABLE READ transaction had begun before the export followed an `ALTER ... TYPE bigint`. After `varchar(20)` becomes `varchar(40)`, such a report counts no open defects. No error is raised, and the depot never had that state.

**Cause.** The export drops a column whose type has changed, adds it again, and then replaces all rows (`changes_of_columns` in `export/src/reshape.rs`). An older snapshot sees the old rows under the new column.

**Fixed in part.** A `varchar`, a `numeric` or a time that only gains room is altered, which PostgreSQL does without a rewrite.

**Open** for every other change, such as `int` to `bigint`. PostgreSQL has no statement that gives an older snapshot's rows values of a new type: its own rewrite shows that snapshot an empty table. The export could fill a second
column, commit, wait for all older snapshots to end, and only then swap the two. One long report would then stop the export, and the case, whose report stays open, could not pass. That was not built.

**A fix that was undone.** The round wrote the table's present rows again with `COPY FREEZE`, in the new types, so that older snapshots saw them (`29ec1146`). It gave the old type's text to the new type, which is neither the cast
nor the `USING`. An open report then read values that the depot never had, such as 2 for 1.75 that had become 175 (TARE-8). It also waited for reports that were not in its way (TARE-9). A NULL is the lesser wrong.

**Tests.** `--case PLUG-1`.
