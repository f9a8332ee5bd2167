# DRIVER-25: one row's COLLATE spread to a whole list

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** `(name, d) IN (('x' COLLATE "C", 1), ('bob', 2))` no longer found 'Bob'.

**Cause.** The fix of QUERY-5 took all rows together.

**Fix.** The first row yields only to a clause that all others have.

**Tests.** `--case DRIVER-25`.

**Cost.** None that was noticed.

**Second fix.** A clause on only some of the rows was ignored. Such a list is now bound as one comparison for each row, as in PostgreSQL. The test is `each_row_of_a_list_has_its_own_collation`.
