# SQL-94: a costly condition fails first under OR false

**How it showed, before the fix.** `WHERE v::int > 5 AND n = 0 OR false` fails with 22P02 on a row whose `n` is 1. PostgreSQL folds `OR false` away, tests the cheaper condition first, and answers.

**Cause.** The fix of [SQL-79](sql-79-costly-condition-fails-first.md) looked only at the conditions that a top-level AND joins.

**Fix.** After a data exception, the cheaper parts are tested through any nesting of AND, OR and NOT. The row is left out if they show that the whole cannot be true. That covers `OR 1 = 0`, `OR $1`, a negated OR, and a
guard that each branch of an OR repeats. It also answers a few queries on which PostgreSQL fails, with the rows that any order of evaluation would give if it did not fail.

**Tests.** `costly_condition_fails_first_under_or_false`, and the script `queries/guards_under_or_and_not`.

**Cost.** None for rows that raise no error.
