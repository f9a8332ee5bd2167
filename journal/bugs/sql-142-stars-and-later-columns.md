# SQL-142: some views with a star failed once their table had gained a column

**How it showed.** After `ADD COLUMN`:

- `REFRESH` of a materialized view with a star that could not be expanded, such as a subquery's, failed with 42703. That came with [SQL-100](sql-100-view-takes-up-a-renamed-column.md).
- With `SELECT c.*, sum(hours) FROM crews c JOIN shifts USING (id) GROUP BY c.id`, the refresh and the dumped text failed with 42803.
- A view with `(crew_of(id)).*` failed with 42P17.

**Cause.** To hide later columns from a star, the text reads the table through a subquery. That names columns which the view has not used and so cannot see, and it has no primary key.
`(record).*` always meant all the fields that the record has now.

**Fix.** A refresh is bound without the later columns, so it needs no such subquery. The text has `c.*` expanded in any join that has no alias. A view depends on the columns that `(record).*` stood for,
means only those, and lists them in its text.

**Test.** The script `ddl/stars_keep_clear_of_later_columns`. It cost nothing.
