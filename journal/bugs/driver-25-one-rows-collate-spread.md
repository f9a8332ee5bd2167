# DRIVER-25: one row's COLLATE spread to a whole list

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** `(name, d) IN (('x' COLLATE "C", 1), ('bob', 2))` no longer found 'Bob'.

**Cause.** The fix of QUERY-5 took all rows together.

**Fix.** The first row yields only to a clause that all others have.

**Tests.** `--case DRIVER-25`.

**Cost.** None that was noticed.

**What is left.** A clause on only some of the rows is ignored, as in 0.4.0.
