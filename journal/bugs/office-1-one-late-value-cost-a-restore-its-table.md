# OFFICE-1: one late value cost a restore its table

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A value that did not fit a shortened `NOT NULL` column read as NULL, and the table's `COPY` failed.

**Cause.** The row is listed as `schema`, which did not count for the label `conflicts`.

**Fix.** It counts.

**Tests.** `dump_restores_a_table_whose_required_column_has_a_late_value_that_does_not_convert`.

**Cost, and what is left.** The dump has the NULL, and not the value that the entry shows.
