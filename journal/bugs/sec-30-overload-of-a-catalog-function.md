# SEC-30: a writer's overload of `format_type` or `current_setting` made it a superuser

**How it showed.** As SEC-25, with an administrator's `EXECUTE '...' || format_type(23, -1)` and a writer's `format_type(int, int)`.

**Cause.** The fix of SEC-25 looked for the name in only one of the three libraries of built-in functions.

A writer could do the same by overloading or replacing one of the administrator's own functions.

**Fix.** The check looks at all that is in `pg_catalog`. And once the client's own code has called another's function of any name, each text that the
transaction goes on to `EXECUTE` runs as foreign code. It can do all else, but changes neither roles nor the fleet.

**Tests.** The cases `overload_of_a_catalog_function_chooses_what_is_executed`, `overload_of_an_administrators_function_chooses_what_it_executes` and
`replaced_function_chooses_what_an_administrator_executes`.

**Cost, and what is left.** Such an `EXECUTE` is refused even if its text owes nothing to that function, and the error says why. Statements that are written out
are not affected. An administrator who executes the text of a table or a view still trusts whoever may write it, as in PostgreSQL: that is what the procedure asks for.
