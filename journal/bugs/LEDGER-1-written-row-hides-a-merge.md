# LEDGER-1: a written row hid a peer's transaction

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** A transaction updated one column of one row. A peer's update of another column in 50 rows then showed in 49. The transaction's own later update of that column was lost in that row.
- **Cause:** A written row kept the stored version of its first write, while all other rows came from each statement's snapshot. The later update equalled the stale value, so it wrote nothing.
- **Fix:** In READ COMMITTED a statement lays the transaction's own cells over the row in its own snapshot (`read/overlay.rs`), also in index scans. The written columns stay as they were found, so a peer's value there is listed and not replaced.
- **Test:** `transaction_that_has_written_a_row_sees_a_peers_whole`, `transaction_that_has_written_a_row_overwrites_a_merged_value`.
- **Cost:** After a merge into its table, each written row is read from the store again. That was not measured.
- **A second step:** the first fix also kept a written sum as it was found, so a peer's transfer between two rows still showed by half. An addition is now laid over each new total. `cases_transactions_load.py` checks all of this under faults.
