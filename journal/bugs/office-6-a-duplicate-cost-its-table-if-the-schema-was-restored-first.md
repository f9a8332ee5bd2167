# OFFICE-6: a duplicate cost its table if the schema was restored first

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** `pg_restore --data-only` failed with `23505`.

**Cause.** Listed duplicates were taken under an existing index only for a materialized view.

**Fix.** They are taken for any labelled table, if the same transaction has written both rows. Without that limit, a second run of the restore would double the table. A child that the label names is given its scope as it is inserted.

**Tests.** `listed_duplicates_are_restored_if_the_schema_comes_first_and_then_the_rows`, `children_of_twins_keep_their_scopes_if_the_schema_is_restored_first`.

**Cost, and what is left.** With `--inserts` and no transaction, the second of two duplicates still fails, with an error.

A label could count each duplicated key, and allow that many rows. But a restore that is run again after a break would then take the first twin twice and refuse the second, which turns a plain error into a wrong row. It was not built.
