# WARD-2: an owner that was stated again lost to a concurrent new one

**Found by** a model's reading of the code while it fixed GRANT-3.

**How it showed.** One depot gave a table to the owner that it had, and the other gave it to another role, which then owned it.

**Cause.** As for GRANT-3.

**Fix.** The statement is recorded, so the table ends up with neither.

**Test.** `--case WARD-2`.
