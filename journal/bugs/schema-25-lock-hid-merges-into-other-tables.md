# SCHEMA-25: a lock on one table hid the merges into every other

**How it showed.** After `LOCK TABLE notes`, or any DDL, a READ COMMITTED transaction read old rows of other tables. `SET n = n + 1` overwrote a tablet's
value that the node had long had, and an insert duplicated its key. And if another session committed, a row that had just arrived could fail the
migration's new constraint, again at every try.

**Cause.** The fix of SCHEMA-1 held one snapshot for all tables, and relied on that alone to keep late rows from a new constraint.

**Fix.** The snapshot is held only against merges into a locked table, and is given up for a statement, or a foreign key, that uses another table which has had one. A new constraint
passes over what got past the lock after the transaction had read the table. Those rows are listed if they break it.

**Tests.** The three cases of SCHEMA-25.

**Cost.** Checking a new constraint takes two more look-ups for each row, if such a merge has been seen.

**A late delete of a parent**, or a late change of its key, could still fail a new foreign key. A child now passes if its parent was there when the transaction had locked and read
the parents, and a peer has taken it away since. It is listed. The tests are `merged_delete_of_a_parent_fails_a_new_foreign_key` and
`new_foreign_key_lists_the_children_of_parents_that_went_late`.
