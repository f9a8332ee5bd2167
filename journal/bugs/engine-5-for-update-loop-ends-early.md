# ENGINE-5: for update loop ends early

**How it showed.** A loop over an order's lines, joined to the order FOR UPDATE, ran once instead of three times if its body updated the order.

**Cause.** Rows were locked one at a time, and a row that the transaction has written since the query began is dropped. PostgreSQL has the same rule,
but reads ahead.

**Fix.** Such a loop reads 10 rows ahead and then 50, as PostgreSQL does. Reading all first was rejected: a loop that exits early would lock the whole
table. So a longer loop of this shape still ends early, at the same row as in PostgreSQL.

**Tests.** The case of ENGINE-5.

**Cost.** None.

**Later.** PostgreSQL does not read ahead in a DO block or a procedure that has its transaction to itself, and the first fix did. Such a loop then saw
rows that its body had since written, and could fail on a row that it never reached. It reads one row at a time again: see the script
`procedural/reading_ahead`.
