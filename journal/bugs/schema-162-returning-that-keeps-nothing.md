# SCHEMA-162: a RETURNING that kept nothing hid what an export had missed

**How it showed.** A transaction exported a table, a tablet's write arrived, and the transaction ran `WITH gone AS (DELETE ... RETURNING *) SELECT count(*) FROM gone`, or `DELETE ... RETURNING mm IS NULL`.
The write was erased and not listed. So it was if a filter or an upsert passed the returned row over, or after an earlier transaction's copy.

**Cause.** Since [SCHEMA-131](schema-131-returning-excuses-other-deletes.md) a row counted as seen when it was returned, and every column that `RETURNING` mentioned counted as returned.

**Fix.** A value counts only if it gets to the result, or to a plain INSERT into a lasting table, through steps that pass every row on (`query/src/copying/showing.rs`). It must get there whole, or else by the functions
that the transaction's queries have used on it: `length(body)` makes up for a query of `length(body)`, but not for one of `body`. After an earlier transaction's copy, every row that was deleted must have been returned whole.

**Tests.** `returning_that_keeps_nothing_hides_what_an_export_missed`, and the case after it.

**Cost.** Each query's result is traced once more when it is bound. A late write is listed although the client got it, if it came through a filter, an inner join or a function that is not known to keep its arguments.
