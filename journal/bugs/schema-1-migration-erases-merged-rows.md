# SCHEMA-1: a migration destroyed what tablets delivered while it ran

**How it showed.** A depot copied a table or a column and dropped the old one, in one transaction. What a tablet delivered between
the copy and the drop was erased on every node, and not listed. `LOCK TABLE` and SERIALIZABLE did not help.

**Cause.** A merge takes no lock, and DROP, TRUNCATE and a rewrite counted as seen all that the node had when they ran.

**Fix.** `crates/tables/src/transaction/merges.rs` has two rules.

- A transaction that holds a table lock of SHARE or more, as any DDL does, sees no more merges. They count as coming after its commit.
  So `ADD COLUMN; UPDATE; SET NOT NULL` is not failed by a row that arrives halfway. A commit of another local session, a change
  of the schema, or `siding.wait_for_sync()` brings it up to date.
- Whatever it sees, a peer's write that arrived after it first read the table is not erased by DROP, TRUNCATE or a rewrite, and a
  child that arrived then is not adopted by a renumbering. A DELETE does not erase what got past a table lock or `FOR UPDATE`.
  Such writes survive or are listed.

**Tests.** The five cases of SCHEMA-1, and its siblings in `cases_schema.py`.

**Cost.** A READ COMMITTED transaction now keeps a snapshot of the store for each table that it has used, until it ends. A write that
arrived after a first read can be both copied and listed.

**What is left.** A copy and a drop in two transactions cannot be told from a drop of rows that nobody wants. SCHEMA-25 has since
narrowed the first rule to the tables that are locked.
`copy_and_drop_in_two_transactions_destroys_merged_rows` is expected to fail.
