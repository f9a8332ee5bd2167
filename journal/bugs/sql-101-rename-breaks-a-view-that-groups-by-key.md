# SQL-101: renaming a column broke a view that groups by a primary key

**How it showed.** `SELECT name, sum(hours) FROM crews c JOIN shifts USING (crew) GROUP BY c.crew` was a view. After `name` was renamed, reading it failed with 42803.

**Cause.** Such a view reads the table through a subquery that gives the columns their old names, and a subquery has no primary key.

**Fix.** A SELECT that groups by the key then groups by the other columns that the view uses as well (`group_by_all_columns` in `tables/src/catalog/spelling/views.rs`).

**Test.** The script `ddl/rename_under_a_view_that_groups_by_key`.

**What is left.** The view still fails if one of those columns is of a type that cannot be grouped, such as `json`. Replacing the view mends it.
