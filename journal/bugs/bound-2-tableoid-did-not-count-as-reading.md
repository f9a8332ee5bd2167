# BOUND-2: tableoid did not count as reading

Found by an independent model-run test that began from other projects' bug reports, as a lead.

**How it showed.** `UPDATE ... WHERE tableoid > 0` changed rows that the `SELECT` policy hides. PostgreSQL does not.

**Cause.** The column had no entry among the statement's needs.

**Fix.** It has one, as `_row_id` has.

**Tests.** `update_that_reads_tableoid_is_under_the_select_policy`.
