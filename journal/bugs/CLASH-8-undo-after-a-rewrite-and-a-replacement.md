# CLASH-8: an undo lost a value whose column was rewritten and then replaced

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** The undo succeeded with NULL, though either migration alone made it fail.
- **Cause:** Only the dropped column's last cell was looked for in the entry.
- **Fix:** Every cell that the column has had counts.
- **Test:** `--case CLASH-8`.
