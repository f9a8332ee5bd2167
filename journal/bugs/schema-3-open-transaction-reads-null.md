# SCHEMA-3 and ENGINE-3: a running transaction read NULL for a migrated value, and wrote on it

**How it showed.** `SET n = coalesce(n, 0) + 1` turned 200 into 1 if a peer's change of type had arrived during the transaction (SCHEMA-3).
A running UPDATE read an enum label that was newer than itself as NULL (ENGINE-3).

**Cause.** A row was decoded with a version of its table that did not fit it, and a value that does not fit reads as NULL.

**Fix.** Every scan, and every lock of a row that has changed, first asks whether its version of the table can read the snapshot
(`Snapshot::fits`), and fails with 40001 if not. A transaction also gets 40001 if it goes on to write a table, or to read one that it
has written, after a peer has changed that table's columns or replaced it.

**Tests.** The cases of SCHEMA-3 and ENGINE-3.

**Cost.** Such transactions must be retried, also where the outcome would have been right. PostgreSQL reads the new label.
