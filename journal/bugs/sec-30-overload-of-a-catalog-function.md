# SEC-30: a writer's overload of `format_type` or `current_setting` made it a superuser

**How it showed.** As SEC-25, with an administrator's `EXECUTE '...' || format_type(23, -1)` and a writer's `format_type(int, int)`.

**Cause.** The fix of SEC-25 looked for the name in only one of the three libraries of built-in functions.

**Fix.** It looks at all that is in `pg_catalog`.

**Test.** The case `overload_of_a_catalog_function_chooses_what_is_executed`.

**Cost, and what is left.** As for SEC-25. A procedure that executes what a function of the schema returns also trusts whoever may overload or replace that one.
That is open: `overload_of_an_administrators_function_chooses_what_it_executes`.
