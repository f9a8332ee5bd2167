# SCHEMA-50: an UPDATE from a copy erases a value that got past the lock, unlisted

**How it showed, before the fix.** One transaction copies a column, and later writes it back with an UPDATE. In between, a tablet delivers a row to that table and one to another.
If the transaction then calls a function of the user's, the UPDATE sees the late row, whose copy is NULL, and writes that over its value. Nothing is listed.
A copy in another table likewise undoes a late update. 737ac3f has both, even without the function.

**Cause.** The held snapshot is given up for such a call (SCHEMA-33), as it is for the other reasons that docs/conflicts.md gives. DROP, TRUNCATE, DELETE and a rewrite then
still tell late writes from seen ones. An UPDATE does not.

**Fix.** A transaction notes each column that one statement copies and a later one sets from other values, without reading it (`query/src/copying.rs`). At the commit, a late value that
such a column loses goes to a cell of its own, and is listed as `schema` until it is dismissed. The UPDATE itself stands.

**Tests.** `update_from_a_copy_erases_a_row_that_passed_the_lock` and `update_from_a_copy_undoes_a_late_update`.

**Cost.** Rows can have a new kind of cell, which changes the formats of the disk, of backups and of the protocol. The entry names the migrating node as its writer.
The commit fails with 40001 if the late value is a large one, or if that column of the row is listed in this way already.

**What is left.** An UPDATE with constants or parameters, or in a later transaction, is an ordinary write, and the later of two writes of a column wins.
`update_from_an_earlier_transactions_copy_undoes_a_late_update` shows it. No fix can be right in both of these histories:

1. A migration runs `CREATE TABLE scratch AS TABLE readings` and commits. A tablet's correction arrives. The migration sets `mm = s.mm * 10` from `scratch`. Its author would want the correction kept or listed.
2. An operator makes the same copy as a backup. A tablet's faulty gauge writes a value. The operator sees it, and puts the old readings back with the same statement. That value must be overwritten,
   and [conflicts.md](../../docs/conflicts.md) promises that "in one column, the later write wins and nothing is listed".

The node gets the same statements and the same rows in the same order. Whether anybody looked at the value, perhaps on another node, is not among them. Listing it would serve the first and break the promise to the second.
Nor is the write late for the UPDATE: it was committed before that transaction began, and is in its snapshot. PostgreSQL overwrites it too, at every isolation level.
So this breaks no rule of merging, but it can still surprise a migration's author. A `DROP` after a copy is different, since it writes no value that could win.

**How it ended.** As a limit, not a fix: the write is still not listed. But the node that destroys it now keeps it in `siding.history` for 30 days ([history.md](../history.md)).
The case used to ask for an entry. It now puts the value back from the history with SQL, and checks that the tablet gets it.

**Later.** The second history needs only that the value is overwritten, and an entry does it no harm. So an UPDATE from the target of a remembered copy now lists what that copy missed:
`update_from_an_earlier_copy_lists_what_that_missed`. It costs entries after a deliberate restore, and a look-up of the table's copies that was not measured. A large value, or a second one in
the same cell, has nowhere to be kept. To fail with `40001`, as within one transaction, would fail for 30 days, so those stay in the history alone. That has an expected failure.

**Those two** now leave a `removed` entry, which points to the history ([SCHEMA-1](schema-1-migration-erases-merged-rows.md)), and the case passes.
