# SCHEMA-70: an index that casts its column back by the time zone does not restore (open)

**How it showed.** One depot changed a column from `timestamp` to `timestamptz`, and another indexed its date. The index works, but its definition fails with 42P17 when a dump is restored.
The rows restore, and only the index is missing.

**Cause.** The index casts the column back to its old type, in UTC. As SQL that cast depends on the session, so it is not immutable.

**To try.** No fix has been tried. For this pair of types the definition could say `AT TIME ZONE 'UTC'`, but casts from text have no such form. Until then, make the index again.

**Test.** `index_that_casts_back_by_the_time_zone_does_not_restore` is expected to fail.
