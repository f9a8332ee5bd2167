# SQL-82: equal volatile sets were one, and OFFSET skipped effects

**How it showed.** `SELECT unnest(ARRAY[nextval('s')]), unnest(ARRAY[nextval('s')])` gave one value twice. `SELECT nextval('s') FROM t OFFSET 2` made no call
for the two rows that it skipped.

**Cause.** ENGINE-10's fix missed calls that return sets. A select list is evaluated above the LIMIT.

**Fix.** Volatile sets are shared only where ORDER BY or DISTINCT repeats a column. With an OFFSET, volatile columns are computed below it.

**Test.** The script `queries/volatile_sets_and_offsets`.

**Cost.** None.
