# P6-3, P6-4: the child of a parent that leaves got an error that nobody retries

- **Found by:** an independent model-run check of the promises.
- **How it showed:** A tablet locked a parent, a merge took that to another scope, and a new child got `23503`. The child of a row that was closed for a scope which the tablet lacks got `42501`.
- **Cause:** Departed rows were looked for only at the commit, after the foreign key. And locating a closed row asked for the right to the scope that it was going to.
- **Fix:** A missing parent is reported only if no row that the transaction holds has left, and if its snapshot does not show that parent. A closed row simply stays where it is.
- **Also found** by trying each kind of lock at each isolation level: `23503` for an updated parent that had got a new id, and for a child with no foreign key above READ COMMITTED.
- **Test:** `--case P6-3 --case P6-4`.
