# CORE-200: undo erased a concurrent write of the same value

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** A tablet's offline note was in no row and no list, after the undo of a depot's update to the same text.
- **Cause:** An update ends every edit that has the value which it replaces, since its client has seen that. An undo means only one of them.
- **Fix:** A transaction with an undo ends no other node's change for being equal. It is then listed as a lost update, as any other value is.
- **Not chosen:** To leave the column as it is. A mistake that two tablets make could then never be undone.
- **Test:** `--case CORE-200`.
- **Cost:** Other updates in the undo's transaction can leave such an entry too.
