# SCHEMA-500: a late update is in no list after a rewrite, a later update and a delete

- **Found by:** an independent model-run test with random migrations, and then reduced.
- **How it shows:** A tablet updates a column offline. A depot rewrites that column with a `USING` that reads another, updates it, and deletes the row. The tablet's value is not listed.
- **Cause,** by reading: `is_superseded` takes a late value for overwritten if the delete saw a later one in the column's new cell. It goes by time, and not by what that writer had seen.
- **Fix:** Time never ends a cell that has an edit: [what a delete has seen](../what-a-delete-saw.md).
- **Test:** `--case SCHEMA-500`.
