# DRIVER-22: a check that raises an error still emptied its table

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** A restore failed with "division by zero" on a listed row.

**Cause.** The fix of DRIVER-1 excused only class 23.

**Fix.** It excuses class 22 too, by the same function as an undo.

**Tests.** `--case DRIVER-22`.

**Cost.** None that was noticed.

A materialized view with a unique index over duplicates stays unpopulated, with an error. A restore fills it by `REFRESH`, and no stored row is lost.
