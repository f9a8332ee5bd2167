# SCHEMA-242: a view could call its function's built-in namesake

**How it showed.** A view called `sqrt(1)` while `metric.sqrt(int)` was in the `search_path`. A session without that schema got the built-in function's result. The same held
if a view or an unquoted body used two namesakes in different schemas, and for any namesakes in a trigger's `WHEN`.

**Cause.** What was left of [SCHEMA-240](schema-240-a-default-calls-a-namesake.md). A view recorded which functions it uses, but not which call means which.

**Fix.** The binder reports each call's function by its place in the text, as it did for functions that give a table's rows. A call of a user's function is stored with that schema,
and so is a built-in one's in a text that calls both (`Pin` in `sql/src/ddl/expression.rs`). In a `WHEN` every call is.

**Tests.** `view_calls_a_built_in_namesake`, `stored_calls_of_one_name_keep_their_own_functions` and `trigger_condition_calls_a_namesake`.

**Cost.** An entry in a map for each call that is bound. A view that calls both shows `pg_catalog.sqrt` in its definition.
