# RECORD-1: after an undo, nodes listed different amounts for one late addition

- **Found by:** an independent model-run check of a recorded run.
- **How it showed:** A tablet added to a row that had been deleted and put back, and moved it. A node with only the new scope listed 1004, and the others 1000.
- **Cause:** The record of what had come back stayed in the row's old scope.
- **Fix:** A full depot repeats it in the scope that the deleted row has been moved to.
- **Test:** `--case RECORD-1`.
- **Not chosen:** In the global scope the amount would reach every node. In the deleted row itself, 0.7.0 would show it as a column.
- **What is left:** The larger amount shows until the depot's record arrives, and on 0.7.0.
