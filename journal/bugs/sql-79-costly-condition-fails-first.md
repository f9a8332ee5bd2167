# SQL-79: a condition failed on rows that a cheaper one leaves out

**How it showed.** `WHERE number > 5 AND kind = 'number'`, on a view with `value::int AS number`, failed with 22P02. So did `10 / n > 5 AND n <> 0`, with 22012.
PostgreSQL answers both.

**Cause.** Conditions are tested in the order in which they are written. PostgreSQL tests the cheaper ones first.

**Fix.** If a plain condition raises a data exception, the cheaper ones after it are tested, and the row is left out if one is not true. Sorting them would
have made queries fail that work in their written order.

**Test.** The script `queries/cheaper_condition_guards`.

**Cost.** None for rows that raise no error.
