# SQL-101: renaming a column broke a view that groups by a primary key

**How it showed.** `SELECT name, sum(hours) FROM crews c JOIN shifts USING (crew) GROUP BY c.crew` was a view. After `name` was renamed, reading it failed with 42803.

**Cause.** Such a view reads the table through a subquery that gives the columns their old names, and a subquery has no primary key.

**Fix.** Such a view gives the table's columns their old names by aliases instead, as in `crews c(crew, name)` (`give_aliases` in `tables/src/schema/catalog/spelling/views.rs`).
Aliases go by position, so they now follow their columns when an earlier one is dropped.

At first the view was made to group by the other columns too. That failed for a type that cannot be grouped, such as `json`.

**Tests.** The scripts `ddl/rename_under_a_view_that_groups_by_key` and `ddl/rename_under_a_view_that_groups_json_by_key`.

**Cost.** A view that is restored from a dump of this depends on the columns that have aliases.
