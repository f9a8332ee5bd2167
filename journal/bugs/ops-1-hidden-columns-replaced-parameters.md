# OPS-1: hidden columns replaced parameters

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A function of 0.3.0 with a parameter `_written_at` deleted every row after the upgrade.

**Cause.** The hidden column yielded to a real column, but not to a parameter or a variable.

**Fix.** It now yields to all three.

**Tests.** `--case OPS-1`. The upgrade itself needs 0.3.0's binary.

**Cost.** A function that has such a parameter and means the column must write `table._written_at`. Rows that were deleted stay deleted, and the history has them.
