# CORE-205: a mass delete could not be undone under closed parents

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** `55000`, for as long as a new scope rule waited for a tablet.
- **Cause:** A new child of a closed row is refused, since every node would get its values.
- **Fix:** A row that every node has had already is let in, and is closed as a late child is.
- **Test:** `--case CORE-205`.
- **Cost:** A node that joined after the delete gets the row too, until it moves.
