# CORE-113: an undo added to a sum that its own transaction had set

- **Found by:** an independent model-run test of the core.
- **How it showed:** `SET qty = 5` and the undo of an earlier `qty - 30`, in one transaction, gave 35.
- **Cause:** The undo looked for a later set only in the stored row.
- **Fix:** The open transaction's set counts as a committed one would. After another undo in it, the set may be that one's, so the value decides, or the undo refuses.
- **Test:** `--case CORE-113`.
- **Cost:** None.
