# BOUND-1: a cast to a row type changed with its table

Found by the seeded run of stored definitions and migrations.

**How it showed.** A view with `(1, 2)::pairs` failed after `ADD COLUMN`, and gave another field after a drop and an addition.

**Cause.** The values go to the fields by position, and that is checked only as the cast runs.

**Fix.** The fields count in [the check of meanings](../stored-meanings.md), so the statement is refused. PostgreSQL accepts it.

**Tests.** `view_keeps_its_meaning_if_it_casts_values_to_the_row_type_of_a_table_that_changes`.
