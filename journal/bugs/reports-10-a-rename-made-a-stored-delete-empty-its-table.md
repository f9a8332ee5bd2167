# REPORTS-10: a rename made a stored DELETE empty its table

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** A view and a procedure had `crew IN (SELECT crew FROM disbanded())`. After `crews.crew` was renamed, the inner name meant the outer table's column, and every row matched.

**Cause.** Such text is not rewritten, and the guard compared only the set of objects that it used.

**Fix.** New text lists the function's columns as aliases, and so follows the rename. For all else, [the check of meanings](../stored-meanings.md) refuses the statement.

**Tests.** `view_and_procedure_keep_their_meaning_if_a_functions_column_that_the_outer_query_also_has_is_renamed`, `body_keeps_its_meaning_if_a_column_of_a_view_that_it_reads_is_renamed`, `random_definitions_answer_as_in_postgresql_after_migrations_and_a_restore`.

**Cost, and what is left.** DDL binds the texts that name its table twice. A text that 0.7.0 has already let change is not found (BOUND-7).
