# SCHEMA-131: one DELETE with RETURNING excused all others

**How it showed.** After an export or a copy, a transaction deleted one row with `RETURNING *`, and the others without. A tablet's write that had arrived in between was erased and not listed.
So it was if the DELETE only had the column in its `WHERE`, and returned another.

**Cause.** What DELETE had returned was noted for the whole table, and only by statements that returned something. A column in a condition counted as returned.

**Fix.** After a query in the same transaction, each row counts as seen when it is returned (`see_returned` in `tables/src/database/transaction/merges.rs`). After an earlier transaction's copy, every DELETE must return the values.

**Test.** `returning_hides_what_a_copy_missed_of_other_rows`.

**Cost.** Each DELETE notes which columns it does not return.
