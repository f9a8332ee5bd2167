# SCHEMA-162: a RETURNING that keeps nothing hides what an export has missed (open)

**How it showed.** A transaction exported a table, a tablet's write arrived, and the transaction ran `WITH gone AS (DELETE ... RETURNING *) SELECT count(*) FROM gone`, or `DELETE ... RETURNING mm IS NULL`.
The write was erased and not listed.

**Cause.** Since [SCHEMA-131](schema-131-returning-excuses-other-deletes.md) a row counts as seen when it is returned, and every column that `RETURNING` mentions counts as returned (`WriteRows::new` in `query/src/execute/write.rs`).

**Not fixed.** There was no time to try. A DELETE in `WITH` would have to count only the columns that reach the statement's result or one of its writes, and only through expressions that keep their values,
as a trigger's must since [SCHEMA-132](schema-132-trigger-that-keeps-nothing.md).

**Test.** `returning_that_keeps_nothing_hides_what_an_export_missed`, which is expected to fail.
