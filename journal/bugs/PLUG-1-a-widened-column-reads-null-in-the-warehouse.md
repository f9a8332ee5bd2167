# PLUG-1: a widened column reads NULL in an older snapshot of the warehouse

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A reader of the warehouse, under load and faults, got NULL for the sum of a `NOT NULL` column. Its REPEATABLE READ transaction had begun before the export followed an `ALTER ... TYPE bigint`. After `varchar(20)` becomes `varchar(40)`, such a report counts no open defects. No error is raised, and the depot never had that state.

**Cause.** The export drops a column whose type has changed, adds it again, and then replaces all rows (`export/src/reshape.rs`). An older snapshot sees the old rows under the new column.

**Fix.** A `varchar`, a `numeric` or a time that only gains room is altered, which PostgreSQL does without a rewrite. For any other change the round first writes the table's present rows again with `COPY FREEZE`,
in the new types, and then replaces them as usual (`export/src/earlier_rows.rs`). Frozen rows show in every snapshot, which is right for all that began after the last round. While an older one is open, the round fails and is tried again.

**Not chosen.** PostgreSQL's own rewrite shows an older snapshot an empty table. To freeze the depot's new rows would show one table ahead of the others. To fill a second column and swap the two later needs a state that lasts between rounds,
and waits for every open report, where this waits only for those that have outlasted a round.

**Cost.** Such a table is written twice, and passes through a temporary file on the export's machine. A long report holds the export up, as it already did if it had read that table.

**What is left.** If an old value is none of the new type, as with `'open'` and `boolean`, the older snapshot has no right answer, and still reads NULL.

**Tests.** `--case PLUG-1`, of which one is expected to fail.
