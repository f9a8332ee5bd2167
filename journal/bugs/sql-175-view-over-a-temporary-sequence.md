# SQL-175: a view over a temporary sequence was temporary

**How it showed.** `CREATE VIEW v AS SELECT nextval('s')` made a temporary view if `s` was temporary. `CREATE VIEW public.v` and a materialized view were refused. PostgreSQL makes permanent ones.

**Cause.** The fix of [SQL-115](sql-115-relations-in-strings.md) brought it. Since then the view depends on the sequence, and a view that depended on anything temporary was temporary.

**Fix.** Only the relations that a view reads decide that. It still depends on the sequence. [SQL-201](sql-201-view-outlasts-its-temporary-sequence.md) is what remains, as before SQL-115.

**Tests.** The case `view_over_a_temporary_sequence_is_temporary`, and the script `ddl/views_over_temporary_sequences`. It cost nothing.
