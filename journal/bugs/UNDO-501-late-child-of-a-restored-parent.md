# UNDO-501: a late child did not follow a parent that an undo had put back

- **Found by:** an independent model-run test, as a lead, and then reproduced on real nodes.
- **How it showed:** A defect was deleted while a tablet added a reading. One transaction then put it back and moved it. The reading stayed in the old scope, and was listed as an orphan.
- **Cause:** The defect has a new id, from its new scope. A child never leaves its scope for such a row, since any tablet could insert one.
- **Fix:** It does if the record of the undo names that row (`read/heirs.rs`). No tablet can write that record.
  That alone failed: the record had the id from before the move. It now has the id that the commit gives.
- **Wrong guess:** That a move before the delete, or after the undo's commit, would show it. Both passed, and are the controls.
- **Test:** `--case UNDO-501`.
- **Cost:** One look-up for each orphan whose key another row has, and one for each row that an undo puts back.
