# UNDO-500: an undone delete does not list its row's lost updates again

- **Found by:** an independent model-run test, as a lead, and then reproduced on real nodes.
- **How it shows:** A row with an entry in `siding.lost_updates` is deleted, and the delete is undone. The row is back, and the losing value is only in the history.
- **Cause:** A delete ends the row's entries, as documented, and its entry in the history has only the values that showed.
- **Open.** No fix was built. The history has each losing value, but not whether it was dismissed before the delete. So a fix must record more with each delete, and write another node's edit into a new row.
- **Test:** `--case UNDO-500`, which is expected to fail.

**In 0.6.0** it is fixed. The history records the values that a delete ends, and they come back in the new row ([exact-undo.md](../exact-undo.md)).
