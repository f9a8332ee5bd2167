# SQL-163: DROP does not wait for another session's drop of a view (open)

**How it shows.** One session has dropped a table's only view, and has yet to commit. Another's `DROP TABLE` fails at once with `2BP01`, and changes nothing. PostgreSQL 15 waits for the commit, and then drops the table.

**Cause.** `drop_with_dependents` (`sql/src/ddl/dependency.rs`) refuses as soon as it finds a dependent object. PostgreSQL locks each one first, and then looks whether it is still there.

**Not fixed.** No fix was tried, for lack of time.

**Test.** `drop_does_not_wait_for_the_drop_of_its_view`, which is expected to fail.
