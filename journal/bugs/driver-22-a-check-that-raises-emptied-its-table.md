# DRIVER-22: a check that raises an error still emptied its table

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** A restore failed with "division by zero" on a listed row.

**Cause.** The fix of DRIVER-1 excused only class 23.

**Fix.** It excuses class 22 too, by the same function as an undo.

**Tests.** `--case DRIVER-22`.

**Cost.** None that was noticed.

**Second fix.** A materialized view with a unique index over such duplicates stayed unpopulated, since a restore fills it after making its indexes. It now takes them, and they are listed until it is refreshed.
