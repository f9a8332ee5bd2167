# SCHEMA-92: a second CREATE undoes the replacement of a function or a view (open)

**How it shows.** One depot creates a function or a view, and replaces it. Another, out of contact, later runs only the plain `CREATE`. Both end with the first definition, and nothing is listed.

**Cause.** Not traced. The two become one object, and the later definition wins, although it is the earlier step. SCHEMA-6 was the same for tables.

**Fix.** None has been tried.

**Tests.** `second_create_function_undoes_a_replacement` and `second_create_view_undoes_a_replacement` are expected to fail.
