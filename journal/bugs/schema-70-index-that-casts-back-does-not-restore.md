# SCHEMA-70: an index that casts its column back by the time zone does not restore (open in part)

**How it showed.** One depot changed a column from `timestamp` to `timestamptz`, and another indexed its date. The index works, but its definition fails with 42P17 when a dump is restored.
The rows restore, and only the index is missing.

**Cause.** The index casts the column back to its old type, in UTC. As SQL that cast depends on the session, so it is not immutable.

**Fix.** Between `timestamptz` and `timestamp`, `date` or `time`, the definition of an index or a generated column now says `AT TIME ZONE 'UTC'`. It cost nothing.

**Tests.** `index_that_casts_back_by_the_time_zone_does_not_restore` and the case after it.

**What is left.** A cast between text and a date or time has no immutable form, so that definition still fails with 42P17. NULL in its place would restore, but as an index
that finds and enforces nothing, so the error stays. `index_that_casts_back_to_text_does_not_restore` is expected to fail.
