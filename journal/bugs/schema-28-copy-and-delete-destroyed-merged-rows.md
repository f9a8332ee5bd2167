# SCHEMA-28: a copy and a DELETE destroyed what arrived between them

**How it showed.** `INSERT INTO archive SELECT * FROM readings; DELETE FROM readings`, in one READ COMMITTED transaction, erased what a tablet had delivered
in between. PostgreSQL does that to its own sessions too, but a depot's only session has no reason to expect it.

**Cause.** The fix of SCHEMA-1 covered a DELETE only after a lock.

**Fix.** It also covers one in a transaction that has run DDL, or an INSERT or a MERGE that reads the table. What arrived after the first read is listed.

**Test.** `copy_and_delete_destroys_merged_rows`.

**Cost.** Such a write is listed even if a second copy had it.

**A copy through a function or the client** was still unprotected. A DELETE now counts as following a copy whenever its transaction has queried the table, and has then inserted or
updated any row. The tests are `copy_through_a_function_and_delete_destroys_merged_rows` and `copy_through_the_client_and_delete_destroys_merged_rows`.
An update that arrives during such a transaction is listed unless a second query has shown it (SCHEMA-61). At first that went for any query, and the fault run found an update listed
that `DELETE ... RETURNING` had shown. So a query for primary keys alone does not count, and nor does any query if a DELETE returns more than keys (`delete_after_a_look_up_lists_nothing`).
A row that `FOR UPDATE` has returned counts as seen up to then.

**An export** was still unprotected: a client that only reads and deletes, and keeps the copy in a file. The transaction no longer needs to have written anything, and a query with `FOR UPDATE` counts too,
for the rows that it did not lock. So within a transaction the rule has no exception: after a query of a table's values, a DELETE erases only what was there then, or has been shown since.
The tests are `delete_destroys_what_an_export_missed` and the case after it. It costs an entry where a client looks at some rows and then deletes others that a peer has written meanwhile. Nobody there has seen that write.

**What is left, and has no fix.** Two transactions, `SELECT * FROM readings` and later `DELETE FROM readings`, with a tablet's write between them. If the first was an export, the write must be listed. If it was
a screen that someone opened an hour ago, the write came before the DELETE began, and must not be. The node gets the same statements, and a pooled session has always queried before. PostgreSQL loses such a write too.
The case is `delete_destroys_what_an_earlier_transactions_export_missed`.

**How it ended.** As a limit, not a fix: the write is still not listed. But the node that destroys it now keeps it in `siding.history` for 30 days ([history.md](../history.md)).
The case used to ask for an entry. It now puts the value back from the history with SQL, and checks that the tablet gets it.

The `removed` entry of a drop was considered here too (LIMIT-2). Every application deletes rows that peers wrote, so it would list nearly every `DELETE`.

**A limit, tried again.** The rows could be [kept](../removed-rows.md) as a drop's are. For every `DELETE`, that keeps all that the fleet ever deletes, and a delete erases nothing. For only `TRUNCATE` and a `DELETE` with no `WHERE`, it mends the case's statement and not the bug,
since `WHERE day < $1` loses the same write. Any test that tells an export from a glance has only the statements to go by, and those are the same. The write was committed and visible before the `DELETE` began.
`delete_after_an_earlier_transactions_export_leaves_what_that_missed_to_the_history` shows what happens.
