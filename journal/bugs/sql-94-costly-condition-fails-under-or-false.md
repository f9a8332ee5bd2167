# SQL-94: a costly condition fails first under OR false (open)

**How it shows.** `WHERE v::int > 5 AND n = 0 OR false` fails with 22P02 on a row whose `n` is 1. PostgreSQL folds `OR false` away, tests the cheaper condition first, and answers.

**Cause.** Not traced. The fix of [SQL-79](sql-79-costly-condition-fails-first.md) does not reach the conditions under the OR.

**Fix.** None has been tried.

**Test.** `costly_condition_fails_first_under_or_false` is expected to fail.
