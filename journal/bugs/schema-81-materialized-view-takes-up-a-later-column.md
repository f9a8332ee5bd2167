# SCHEMA-81: a materialized view took up a column that was added later

**How it showed.** A table gained a column whose name another source of the view had. After a REFRESH, a NATURAL join also matched by it and gave no rows, a subquery read it
in place of the outer one, or the name was ambiguous. The dump of any view with such a join had the first fault too.

**Cause.** A plain view is bound without the columns that it did not use when it was made. REFRESH bound the view's text like any query. SCHEMA-24 had mended only its stars.

**Fix.** REFRESH binds it as a plain view is bound. `pg_get_viewdef` writes a NATURAL join with USING, as PostgreSQL does.

**Test.** `materialized_view_takes_up_a_later_column`. It cost nothing.

**Later.** `pg_get_viewdef` kept NATURAL beside a function, a WITH query or a subquery with a star, and did not qualify the bare names of such a query. A view that was restored from that text
could take up a later column of the same name. Now each column that the view has never used, and that a name or a NATURAL join in its query could mean, gets an alias: `FROM parts parts(id, unused_1)`.
PostgreSQL does likewise. That goes for a function that gives a table's rows too.

**Tests of that.** `dumped_view_takes_up_a_later_column`, and the script `ddl/views_keep_clear_of_later_columns`, which also found [SQL-100](sql-100-view-takes-up-a-renamed-column.md).

**Cost.** A view that is restored from such a text depends on the columns that have aliases, so they cannot be dropped under it.
