# SQL-52: a window's FILTER was tested again for each frame

**How it showed.** A random query with `FILTER (...) OVER (... EXCLUDE CURRENT ROW)` took 0.2 s before the fix of SQL-5, and ran into a time-out of 20 s after it.

**Cause.** That fix stopped computing a window's arguments ahead, and its FILTER with them. A frame that cannot be extended is gone through anew for each row.

**Fix.** A row's verdict is remembered once it is first needed. Arguments are still evaluated at each use, as in PostgreSQL.

**Test.** The script `siding/window_filter_runs_once`.

**Cost.** A byte for each row of a partition.
