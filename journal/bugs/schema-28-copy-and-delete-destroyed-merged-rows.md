# SCHEMA-28: a copy and a DELETE destroyed what arrived between them

**How it showed.** `INSERT INTO archive SELECT * FROM readings; DELETE FROM readings`, in one READ COMMITTED transaction, erased what a tablet had delivered
in between. PostgreSQL does that to its own sessions too, but a depot's only session has no reason to expect it.

**Cause.** The fix of SCHEMA-1 covered a DELETE only after a lock.

**Fix.** It also covers one in a transaction that has run DDL, or an INSERT or a MERGE that reads the table. What arrived after the first read is listed.

**Test.** `copy_and_delete_destroys_merged_rows`.

**Cost.** Such a write is listed even if a second copy had it.

**What is left.** A copy through the client, or one that a function reads for, still needs `LOCK TABLE`, `FOR UPDATE` or `DELETE ... RETURNING`, as in PostgreSQL.
`copy_through_a_function_and_delete_destroys_merged_rows` is expected to fail.
