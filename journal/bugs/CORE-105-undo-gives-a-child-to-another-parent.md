# CORE-105: an undo gave a child to the row that had taken its parent's key

- **Found by:** an independent model-run test of the core.
- **How it showed:** A deleted reading came back under another defect, in another scope, and was not listed.
- **Cause:** The restored child counted as written for whichever row had the key.
- **Fix:** The undo judges it by the marks of renumbering that it had before, as a merge judges a late child. It fails with `55000`, or for a mass delete lists the child. The same holds for an updated foreign key.
- **Not chosen:** Refusing any parent that is newer than the delete would stop whoever inserts a deleted parent again by hand.
- **Test:** `--case CORE-105`.
- **Cost:** A look-up for each restored child of a table that has renumbered rows. A child of a mass delete is in the wrong parent's scope until it is repaired.
- **CORE-126:** The first fix trusted marks that earlier undos had changed, and refused some renumberings that were undone latest first. An independent model-run test found that. A parent that has got its key from an undo is no longer judged.
- **See also:** [CORE-128](CORE-128-undo-trusts-a-restored-parent.md), which ended that exception.
