# SQL-163: DROP did not wait for another session's change of a dependent object

**How it showed.** One session had dropped a table's only view, and had yet to commit. Another's `DROP TABLE` failed at once with `2BP01`. PostgreSQL 15 waits for the commit, and then drops the table.
Worse, `DROP TYPE ... CASCADE` waited for a session that was giving a column another type, and then dropped that column all the same.

**Cause.** `drop_with_dependents` (`sql/src/ddl/dependency.rs`) listed the dependent objects before it held any lock on them.

**Fix.** It locks them, and starts again if the list has changed meanwhile.

**Tests.** The case `drop_does_not_wait_for_the_drop_of_its_view`, and the script `ddl/drops_wait_for_their_dependents`.

**Cost.** A drop that is refused may first wait for other DDL, as in PostgreSQL.
