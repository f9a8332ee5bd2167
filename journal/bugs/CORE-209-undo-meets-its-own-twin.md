# CORE-209: the undo of a change of key failed on a set-aside row

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** `23505`, although nobody had used the key again.
- **Cause:** The change had deleted a hidden duplicate, which came back and was checked against its own twin.
- **Fix:** Rows that one transaction's undo puts back together may share a key that has `set_aside`. They are hidden and listed again.
- **Test:** `--case CORE-209`.
- **Cost:** None.
