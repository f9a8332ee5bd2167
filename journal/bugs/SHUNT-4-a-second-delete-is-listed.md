# SHUNT-4: a late delete of a moved row that is deleted already is listed

- **Found by:** a model-run check of [claims](../claims.md). 0.5.0 does the same. It is open.
- **How it shows:** A row gets its first scope and is deleted. A restored tablet deletes it too. `siding.conflicts` then has a `schema` entry with `_deleted`, until it is dismissed. Nothing is lost.
- **Cause:** A claim is forwarded only to a successor that lives.
- **Why the entry is not simply ended:** If the first delete is undone, the second must be listed, and the successor's tombstone may have been collected.
- **Test:** `--case SHUNT-4`, an expected failure.
