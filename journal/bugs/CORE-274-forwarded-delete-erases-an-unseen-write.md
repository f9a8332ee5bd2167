# CORE-274: a forwarded delete erased a write that it had not seen

- **Found by:** an independent model-run test of the fix of LIMIT-12, which caused it.
- **How it showed:** A restored tablet updated and deleted a row. A depot's earlier write of that column was in no list.
- **Cause:** A later version was taken to have seen an earlier one.
- **Fix:** The delete has seen only the very versions that it erased, and the insert's.
- **Cost:** An update that it had seen and overwritten can be listed.
- **Test:** `--case CORE-274`.
