# SCHEMA-1: a migration destroyed what tablets delivered while it ran

**How it showed.** A depot copied a table or a column and dropped the old one, in one transaction. What a tablet delivered between
the copy and the drop was erased on every node, and not listed. `LOCK TABLE` and SERIALIZABLE did not help.

**Cause.** A merge takes no lock, and DROP, TRUNCATE and a rewrite counted as seen all that the node had when they ran.

**Fix.** `crates/tables/src/database/transaction/merges.rs` has two rules.

- A transaction that holds a table lock of SHARE or more, as any DDL does, sees no more merges. They count as coming after its commit.
  So `ADD COLUMN; UPDATE; SET NOT NULL` is not failed by a row that arrives halfway. A commit of another local session, a change
  of the schema, or `siding.wait_for_sync()` brings it up to date.
- Whatever it sees, a peer's write that arrived after it first read the table is not erased by DROP, TRUNCATE or a rewrite, and a
  child that arrived then is not adopted by a renumbering. A DELETE does not erase what got past a table lock or `FOR UPDATE`.
  Such writes survive or are listed.

**Tests.** The five cases of SCHEMA-1, and its siblings in `cases_schema.py`.

**Cost.** A READ COMMITTED transaction now keeps a snapshot of the store for each table that it has used, until it ends. A write that
arrived after a first read can be both copied and listed.

SCHEMA-25 has since narrowed the first rule to the tables that are locked.

**A copy and a drop in two transactions** still lost what came between them. The commit of a copy now stores the version vector of the snapshot that it read, for the table
and each column that it copied (`tables/src/database/transaction/copies.rs`). A DROP on that node, in any session and after a restart too, counts as seen only what that covers. TRUNCATE and DELETE
do so if the copy was their session's last write. The tests are `copy_and_drop_in_two_transactions_destroys_merged_rows`, `removal_in_a_later_transaction_lists_what_the_copy_missed`,
`drop_remembers_a_copy_in_batches_across_a_restart` and the control `removal_lists_nothing_that_a_copy_had_or_never_wanted`.

A copy through the client, such as Django's `RunPython`, counts if one transaction queries and then fills what its session has last created
(`drop_lists_what_a_copy_through_the_client_missed`).

That commit reads all of the node's heads, unless nothing was merged into the table since its last copy. The record is a new kind of key in the node's own space. SCHEMA-60 has narrowed
what counts as a copy, and for how long.

**More ways of copying.** With a record for each target ([SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md)), these count too:

- The `USING` of another column.
- Batches from several sessions, and small batches from one, once they add up to 100 rows or the whole table. Those concern only that session: an application that saves each row to a history table sends the same statements.
- Any transaction that queries a table and then writes as many rows to another, which covers functions and clients alike. For a table of under 100 rows, that concerns only its own session's DROP.

The tests are `drop_destroys_what_a_function_or_a_using_missed`, `drop_forgets_a_batch_of_another_session`, `drop_destroys_what_a_copy_in_small_batches_missed` and `removal_erases_what_a_clients_copy_to_an_older_table_missed`.
A session's first small copy of a table now reads the node's heads too, unless nothing was merged into the table since the last one.

**A copy on another depot.** A depot now passes each record on to the other depots, as a row in the scope that only they hold (`tables/src/database/transaction/shared_copies.rs`). Their DROP goes by it too, and then
also lists their own sessions' writes that the copy lacks. The tests are `drop_destroys_what_another_depots_copy_missed` and the case after it. In a fleet with several depots, each new record costs one more commit,
and a version vector is sent to each of them. The rows are in a new system table, on disk, in backups and between depots. A crash between the two commits leaves the others untold.

**What is left.** A node cannot protect a copy that it does not know of. These histories look the same to it: a client reads a table, stores the rows outside or by later transactions in some older place, and later removes
them; and a client reads a table for a report, goes on with its work, and later removes rows that nobody wants. Listing in both would list nearly every row that is ever dropped. The same goes for
a DELETE that follows other writes or comes from another session. PostgreSQL loses other sessions' writes in all of these too. A copy is also not remembered for over 30 days (SCHEMA-76).
Nor does a depot know of one that was made before it joined, or whose record has yet to reach it. The case is `drop_destroys_what_an_unknown_copy_missed`.

**How it ended.** As a limit, not a fix: the write is still not listed. But the node that destroys it now keeps it in `siding.history` for 30 days ([history.md](../history.md)).
The case used to ask for an entry. It now puts the value back from the history with SQL, and checks that the tablet gets it.

**Later.** A `DROP TABLE` also goes by its session's first query that went through the table, if that session has written another since (`client_copies.rs`). That lists the write of the case above:
`drop_lists_what_came_after_its_session_read_the_table`. Without the second condition, the control in `drop_lists_what_a_copy_through_the_client_missed` failed.
On a full depot with peers, that query now reads all heads, unless nothing has merged into the table since the last such read. That was not measured, and is why look-ups by key do not count.
Those, a drop in another session, and a `DELETE` after an export (SCHEMA-28) still list nothing. The first and the last have expected failures in `cases_schema_earlier_copies.py`.

**One rule for the copies that nobody notices** (LIMIT-1). A drop that removes a peer's write, and goes by no known copy, leaves one `removed` entry with its transaction's id (`conflicts/removals.rs`):
`drop_of_peers_rows_that_no_known_copy_has_leaves_an_entry`. An entry for each row would list whole tables. To leave one after a known copy too was tried: it added an entry to the documented rebuild, whose list is exact already.
Five controls demanded an empty list after such a drop. They now demand that no row is listed. A look-up by key counts in its own session too, by a version vector that may be a second old.
It costs an entry to dismiss, and a look at the writer of each cell that is dropped, which was not measured.

What remains: the values themselves last only as long as the history. And a write that an unnoticed copy missed gets no entry if a later, noticed copy has its column.

A second model agreed to the changes of tests.

**Closed in 0.6.0.** A drop [keeps the rows](../removed-rows.md) whatever it knows of copies, so a copy that nobody notices loses nothing. That closes TOOLS-209 and LOSSES-1 too: `--case schema_removed_rows`.
