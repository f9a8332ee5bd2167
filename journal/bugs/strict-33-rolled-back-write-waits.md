# STRICT-33: a cut-off strict node refused a transaction whose only write had been rolled back

**How it showed.** `SAVEPOINT`, an INSERT, `ROLLBACK TO` and `COMMIT` gave `58000`. It came with the fix of [STRICT-4](strict-4-unchanged-commit-skips-peers.md).

**Cause.** The transaction remembered that it had set out to write, and a savepoint did not undo that.

**Fix.** `ROLLBACK TO` undoes it, unless it follows an error. A write that fails may have found its work done: a repeated INSERT meets its own key, which is
still in doubt, and a client that ignores the error takes the commit to mean that the peers have the row. So that still waits, as it does after an `EXCEPTION` handler.

**Test.** The case `strict_node_commits_after_its_write_is_rolled_back`.

**Cost.** None.
