# QUILL-5: a cursor's guards forget what an earlier FETCH has computed

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** A cursor had `SELECT pay_of(id) FROM staff ORDER BY 1`, where the function reads a scoped table. Its second row could be written to an unscoped table, and reached another region's tablet. A total of `sum_or_set` passed likewise: two nodes took 5 of 100, 95 were left, and nothing was listed. A step back, a scalar subquery, `unnest` and `WITH HOLD` after a first fetch leak too. 0.7.0 has this as well.

**Cause.** The cursor's `Trace` (`sql/src/portal.rs`) is taken at its start and in `keep`. What its functions return during any other FETCH is forgotten with that statement, although the plan still holds the values.

**Fix.** A cursor takes the guards' knowledge along each time that a statement has taken rows from it, and not only when it keeps them all.

**Tests.** `--case QUILL-5`.
