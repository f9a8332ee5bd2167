# SQL-74: a look-up read a query of WITH to its end

**How it showed.** `(SELECT z FROM w WHERE i = t.id LIMIT 1)` failed on a later row of `w`, which PostgreSQL never computes. A volatile `w` ran for all its rows.

**Cause.** A correlated subquery hashes a query of WITH, and the whole table was built for the first search.

**Fix.** The table is filled only as far as the searches need.

**Test.** The script `queries/look_ups_in_with`.

**Cost.** None that was measured. An ordinary hash join still reads all of its hashed side, as in PostgreSQL.
