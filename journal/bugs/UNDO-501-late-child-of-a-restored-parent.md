# UNDO-501: a late child did not follow a parent that an undo had put back

- **Found by:** an independent model-run test, as a lead, and then reproduced on real nodes.
- **How it showed:** A defect was moved, deleted and put back while a tablet added a reading. The reading stayed in the old scope, and was listed as an orphan.
- **Cause:** The defect has a new id, from its new scope. A child never leaves its scope for such a row, since any tablet could insert one.
- **Fix:** It does if the record of the undo names that row (`read/heirs.rs`). No tablet can write that record. Depots review their orphans after each write, so earlier ones move too.
- **Wrong guess:** With one depot the case passed, because a depot gives orphans to a row for some seconds after it has written its key.
- **Test:** `--case UNDO-501`.
- **Cost:** One look-up for each orphan whose key another row has.
