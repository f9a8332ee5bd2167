# SCHEMA-70: an index that casts its column back by the time zone does not restore

**How it showed.** One depot changed a column from `timestamp` to `timestamptz`, and another indexed its date. The index works, but its definition fails with 42P17 when a dump is restored.
The rows restore, and only the index is missing.

**Cause.** The index casts the column back to its old type, in UTC. As SQL that cast depends on the session, so it is not immutable.

**Fix.** Between `timestamptz` and `timestamp`, `date` or `time`, the definition of an index or a generated column now says `AT TIME ZONE 'UTC'`. It cost nothing.

**Tests.** `index_that_casts_back_by_the_time_zone_does_not_restore` and the case after it.

**Casts to and from text.** One between text and a date, a time or an enum has no immutable form. No query uses such an index (SCHEMA-65), so a plain one is now shown with NULL in the
cast's place, and restores. The test is `index_that_casts_back_to_text_does_not_restore`.

In a unique index or a generated column, NULL would silently drop the rule or the values. There the cast is now spelled out with immutable functions (`sql/src/ddl/text_casts.rs`): a date or a timestamp from its parts,
and an enum by a CASE over its labels. PostgreSQL 15 takes those too. The tests are `unique_index_that_casts_back_to_text_does_not_restore`, the case after it, and `cast_back_to_or_from_text_restores_with_its_meaning`.
The restored form reads only texts in ISO style, and fails on others. It knows only the labels that the enum had when it was dumped.

**What that left.** Other casts between text and a type whose text depends on the session still fail with 42P17: an interval, an array, or text that is read as a time of day or with a zone. Each would need a formula of its own, and none has been written.

One general form was built: an immutable function that casts under the default settings. It restored intervals, arrays, ranges and times into Siding, but not arrays of enums, whose text changes with a rename.
It was not kept. It would be a new public function, and such a dump would not restore into PostgreSQL.

**How it ended.** [The check after a fork](../schema-forks.md) binds such a definition to the new type, or drops and lists it. All of the above is deleted, with its cases.
`cast_back_by_the_time_zone_does_not_restore` and the two cases after it have the same pairs of types, intervals and arrays too, and restore the dump in PostgreSQL.
