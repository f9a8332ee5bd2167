# LEDGER-2: one `SELECT ... FOR UPDATE` showed half of a peer's transaction

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** It returned 10 rows of one transaction and 40 of the next.
- **Cause:** Each row was locked at the newest snapshot, and a merge waits for no lock. UPDATE and DELETE took the same path.
- **Fix:** A lock follows this node's commits, and no merge (`transaction/merged_rows.rs`). The merge counts as coming after the statement.
- **Test:** `query_that_locks_sees_a_peers_transaction_whole`.
- **Cost:** An update that races with a merge of the same column is now a listed lost update, where it sometimes built on the peer's value.
