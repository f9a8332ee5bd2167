# SQL-170: a missing partner gained its computed columns after a wait for a lock

**How it showed.** `jobs j LEFT JOIN LATERAL (SELECT 7 FROM generate_series(8, j.crew)) c ON true FOR UPDATE OF j` waited for a change of a job that had no partner, and gave 7, not NULL.

**Cause.** The recheck of [SQL-8](sql-8-left-join-keeps-its-old-partner.md) knew a made-up row only by a table's row id, and this side has no table.

**Fix.** It then tests the column by which the join marks its real rows.

**Test.** The end of the script `queries/unions_run_again_after_a_wait`. It cost nothing.
