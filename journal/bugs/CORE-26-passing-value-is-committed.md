# CORE-26: a passing value was committed for a row that had left the tablet

- **Found by:** an independent model-run test of LEDGER-1's fix, which caused it.
- **How it showed:** A swap of two positions ended with the -1 of its first step.
- **Cause:** Later statements skipped the row, and the commit still wrote its earlier version.
- **Fix:** A statement that meets a written row which has left the node's scopes fails with `40001`.
- **Since then** the commit fails instead (CORE-61).
- **Test:** `swap_is_whole_although_a_written_row_leaves_the_tablet`.
- **Cost:** A retry, which no longer finds the row.
