# SQL-16: triggers that do not fire

**How it showed.** `AFTER UPDATE OF total` did not fire when the generated `total` changed. An AFTER trigger's WHEN saw the end of the statement. A
child's statement triggers did not fire for a cascade that found no rows.

**Cause.** Only the columns in SET counted as updated, the condition was tested at firing, and an empty cascade was skipped.

**Fix.** Each now follows PostgreSQL.

**Tests.** The case of SQL-16, and the script `procedural/cascades_with_no_rows`.

**Cost.** None.
