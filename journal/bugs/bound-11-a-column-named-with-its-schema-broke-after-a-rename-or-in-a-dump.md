# BOUND-11: a column named with its schema broke after a rename or in a dump

Found by the seeded run of stored definitions and migrations.

**How it showed.** A view had `two.t.c`, or read `one.t` and `two.t` with no aliases. A rename of a column was refused, where 0.7.0 had broken the view, and after a new column its dump did not restore. 13 of 16 further seeds failed, nearly all by this, and the first had not.

**Cause.** Both give the table an alias or wrap it in a subquery, and neither has a schema.

**Fix.** As a text is stored and as it is dumped, the schema is dropped from such names, and a table whose name is taken is called `t_1`. Each step is kept only if the text means the same.

**Tests.** `view_that_names_columns_with_their_schemas_follows_a_rename_and_is_restored`.

**Cost, and what is left.** Such a rename is still refused under a text that an earlier release stored.
