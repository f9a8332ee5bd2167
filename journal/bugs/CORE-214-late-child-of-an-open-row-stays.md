# CORE-214: a late child of a parent with no scope stayed in its former scope

- **Found by:** an independent model-run test of the core.
- **How it showed:** It never reached the other nodes, and was not listed.
- **Cause:** A depot's upkeep took any move to the global scope for the closing of a row, and refused it.
- **Fix:** It allows the move if the parent is open, as a commit does.
- **Cost:** None.
- **Test:** `--case CORE-214`, and `--case CORE-215`, in which the same cause left two depots with different lists.
