# SQL-175: a view over a temporary sequence is temporary (open)

**How it shows.** `CREATE VIEW v AS SELECT nextval('s')` makes a temporary view if `s` is temporary. PostgreSQL makes a permanent one, which other sessions see, and drops it when the sequence's session ends.

**Cause.** Since [SQL-115](sql-115-relations-in-strings.md) the view depends on the sequence, and a view that depends on anything temporary is temporary.

**Fix.** None has been tried. A permanent view would go to every peer without its sequence, and stay there if this node died before it could drop it.

**Test.** `view_over_a_temporary_sequence_is_temporary` is expected to fail.
