# SQL-140: a lateral subquery lost its row after a wait for a lock

**How it showed.** `jobs j LEFT JOIN LATERAL (SELECT name FROM crews WHERE id = j.crew LIMIT 1) c ON true FOR UPDATE OF j` waited for a change of `j.crew`, and gave NULL for `c`.
An inner join left the job out. PostgreSQL gives the job beside the crew that it had.

**Cause.** The recheck of [SQL-8](sql-8-left-join-keeps-its-old-partner.md) tested the conditions inside every subquery again. PostgreSQL does that only for those that it merges into the outer query.
For a plain join SQL-8's answer is PostgreSQL's.

**Fix.** A subquery that limits, sorts, groups, locks, has windows, WITH, or volatile or set-returning columns *stands apart* (`query/src/bind/lock.rs`). It is not rechecked unless the lock is on its own rows,
and what it computes from an outer row is computed before that is locked.

**Test.** The script `queries/subqueries_keep_their_rows_after_a_wait`.

**Cost.** In a query that locks rows, such a column is computed for rows that are then left out, as in PostgreSQL.
