# SHUNT-4: a late delete of a moved row that is deleted already is listed

- **Found by:** a model-run check of [claims](../claims.md). 0.5.0 does the same.
- **How it shows:** A row gets its first scope and is deleted. A restored tablet deletes it too. `siding.conflicts` then has a `schema` entry with `_deleted`, until it is dismissed. Nothing is lost.
- **Cause:** A claim is forwarded only to a successor that lives.
- **Why the entry is not simply ended:** If the first delete is undone, the second must be listed, and the successor's tombstone may have been collected.
- **Fix:** The delete is [forwarded to the dead successor](../accounts.md), where it is a second delete like any other. If that row has been collected, the record of the move gives its id.
- **What stays listed:** The late delete of a collected row that 0.4.0 moved, since it kept no such record.
- **Test:** `--case SHUNT-4`.
