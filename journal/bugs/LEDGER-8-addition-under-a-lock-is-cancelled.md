# LEDGER-8 and MERGE-1: a value that was computed under a lock cancelled a peer's write

- **Found by:** independent model-run tests of merges and of clients' records.
- **How it showed:** A client locked a sum and read 100. A peer's -30 merged, and the client wrote 95. All nodes had 95, and listed nothing.
- **Cause:** The amount was taken from the row as the UPDATE found it, and not as it was locked.
- **Fix:** A value that does not read its column replaces only what was there at the lock, so a peer's later value is listed. For a sum the statement fails with `40001`. Taking the amount from the locked row was rejected: it is wrong if the client has read the total again, and nothing tells that.
- **Test:** `addition_that_arrives_under_a_lock_counts`, `update_of_a_locked_row_cancels_a_merged_addition`.
- **Cost:** Such a transaction must be retried, also in READ COMMITTED. `SET qty = qty - 5` never fails so.
