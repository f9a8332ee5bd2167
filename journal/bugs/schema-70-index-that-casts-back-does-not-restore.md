# SCHEMA-70: an index that casts its column back by the time zone does not restore (open in part)

**How it showed.** One depot changed a column from `timestamp` to `timestamptz`, and another indexed its date. The index works, but its definition fails with 42P17 when a dump is restored.
The rows restore, and only the index is missing.

**Cause.** The index casts the column back to its old type, in UTC. As SQL that cast depends on the session, so it is not immutable.

**Fix.** Between `timestamptz` and `timestamp`, `date` or `time`, the definition of an index or a generated column now says `AT TIME ZONE 'UTC'`. It cost nothing.

**Tests.** `index_that_casts_back_by_the_time_zone_does_not_restore` and the case after it.

**Casts to and from text.** One between text and a date, a time or an enum has no immutable form. No query uses such an index (SCHEMA-65), so a plain one is now shown with NULL in the
cast's place, and restores. The test is `index_that_casts_back_to_text_does_not_restore`.

**What is left.** A unique index or a generated column with such a cast still fails with 42P17. NULL would restore there too, but would silently drop the rule or the values,
so the error stays. `unique_index_that_casts_back_to_text_does_not_restore` and `generated_column_that_casts_back_to_text_does_not_restore` are expected to fail.
