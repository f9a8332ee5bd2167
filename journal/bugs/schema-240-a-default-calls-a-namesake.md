# SCHEMA-240: a default called its function's namesake in another schema

**How it showed.** `speed_limit` was in `metric` and in `public`. A default was written with `metric` first in the `search_path`. A session without it then filled rows from the other function, or failed if that
could not take the call. A view or a function's unquoted body failed with 42883. 737ac3f has it too.

**Cause.** A call was stored with its schema only if all functions of its name were in one.

**Fix.** In a default, a check or an index, such a call is bound by itself and stored with the schema of its function (`sql/src/ddl/successors.rs`). In a view or an unquoted body, only the functions
that it uses now count (`Pin` in `sql/src/ddl/expression.rs`). What that leaves is [SCHEMA-242](schema-242-a-view-calls-a-built-in-namesake.md).

**Tests.** `default_calls_a_namesake_in_another_schema` and `view_loses_a_function_that_has_a_namesake`.

**Cost.** One more binding of each call whose name is in several schemas: 1.5 s for a default of 500 nested ones. What was stored earlier is unchanged.
