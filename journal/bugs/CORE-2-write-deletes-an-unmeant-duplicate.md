# CORE-2: a write deleted a duplicate that it did not mean

- **Found by:** an independent model-run test of transactions and policies. CORE-7 is of the same family.
- **How it showed:** Closing a report deleted another crew's open one under a partial key. Deleting an uncommitted row deleted a peer's visible one.
- **Cause:** Any row that the transaction saw as hidden went along when its twin left the key.
- **Fix:** Only a delete or a new key takes rows along, and only those that the committed state hides behind that very row.
- **Test:** `cases_policies_spared_duplicates.py`.
- **Cost:** None.
