# SQL-24: six small rules of sessions

**How it showed.** An empty Query after an Execute without Sync did not commit. A finished INSERT's portal reported its tag again. `SET TRANSACTION
READ WRITE` succeeded in a savepoint or a DO block of a read-only transaction. A STABLE function could write to a temporary table. TRUNCATE and DROP
succeeded on a table that a running query or loop read. `WHERE CURRENT OF` in a loop over a cursor failed if the procedure had a COMMIT anywhere.

**Cause.** Separate omissions. For the last, such a loop read all of its rows first and opened no cursor.

**Fix.** Each now follows PostgreSQL. A loop's cursor is pinned, and reads the rest of its rows at the first COMMIT or ROLLBACK. What is left: a loop
over a query in a block that may commit still lets its body drop the table, which is harmless since it has read all rows.

**Tests.** The case of SQL-24, and the script `procedural/what_may_run`.

**Cost.** None.

**Later.** The rule for tables in use refused too much: a table that only an unread WITH query names, and one that a loop's query has finished writing
to. It now asks the plan: see the script `ddl/tables_not_in_use`.

A table under a view that was being read did not count as in use, and one in a branch that a constant rules out, as in `true OR EXISTS (...)`, did. The rule
now starts from the statement's locks, which reach through views, and subqueries in such branches are dropped before planning. See the case
`tables_in_use_differ_at_the_edges` and the script `ddl/tables_in_use_under_views`.
