# SCHEMA-280: a user's function took a stored call of a built-in one

**How it showed.** A default called `sqrt(4)`. A session with a user's `sqrt(int)` in its `search_path` filled rows from that function instead.
Making such a function was refused if a generated column had the call. It was found by comparing the fix of [SCHEMA-242](schema-242-a-view-calls-a-built-in-namesake.md) with PostgreSQL.

**Cause.** A call of a built-in function is stored without its schema, and was bound among all functions in the session's path.

**Fix.** Since [SCHEMA-240](schema-240-a-default-calls-a-namesake.md), a stored call of a user's function has its schema. So in a stored expression, one without
means only the built-in functions of that name, if there are any (`resolve_call` in `query/src/bind/call.rs`).

**Test.** `later_namesake_takes_a_stored_call_of_a_built_in`.

**Cost.** None.
