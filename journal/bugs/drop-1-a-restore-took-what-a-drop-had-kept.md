# DROP-1: a restore took what a drop had kept

**How it showed.** A tablet wrote a row after the only depot's backup. The depot dropped the table, and was then restored. The tablet brought the drop back, and the row was on no disk.

**Cause.** The drop erased every tablet's copy, and kept the rows on full depots alone.

**Fix.** The rows that are not safe stay in their scopes, [in escrow](../escrow.md).

**Tests.** `--case DROP-1`.
