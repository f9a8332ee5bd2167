# EXPORT-1: a rename dropped the warehouse's indexes and grants

**Found by** a model-run trial as a buyer would make it.

**Cause.** The export knew tables and columns by their names, so it dropped a renamed one and created another. A view on it stopped the export.

**Fix.** They go by the depot's OIDs and column numbers, and then by name, as they must after a dump. Each first gives up its name, so that two can swap (`export/src/reshape.rs`).

**Not chosen.** Names could go first, so that a rebuilt table keeps the old one's indexes. But the result would depend on where a round ends, and after a swap a grant would open the other table. POINTS-1 shows why they now do go first.
A change of type still drops the column, since `ALTER TYPE` shows an empty table to older snapshots.

**Tests.** `--case EXPORT-1`, with random renames, moves and drops.

**Cost.** The rows of a changed table are still all copied again, since the feed does not say what has changed. All tables are, once, after the upgrade.
