# PHOTO-1: giving a table its scope destroyed undelivered attachments

**How it showed.** A tablet took photographs offline in a table without a scope, and a depot called `set_scope_column`. The rows arrived, the depot
moved them, and the tablet deleted all 20 photographs before any depot had them. `reached_depot()` was true.

**Cause.** The move erases a row's cells in the global scope. A tablet that does not hold the new scope was left without a reference, and took that
for an overwrite.

**Fix.** An attachment in custody whose cell was erased in the global scope, while its row lives elsewhere, becomes an orphan with a keep file, as if
its scope had been dropped. Only receipts end that. The collector and `reached_depot()` apply the same test to the record, so neither depends on the
orphan having been noticed yet. The records are saved before a merge that may withdraw values. A regional depot passes on the bytes of an offer even
if it has no such row.

**Tests.** The four `PHOTO-1` cases, and the fault run's `rows-leave`.

**Cost, and what is left.** A merge that withdraws values waits for the look at the attachments after a start. A tablet keeps such photographs of
other scopes until they are safe.

**Since then** rows leave the global scope [under new ids](../closing.md). What was left concerns only the rows that an earlier release has scoped.
