# CORE-21: an open transaction mixed columns that belong together

- **Found by:** an independent model-run test of LEDGER-1's fix, which caused it.
- **How it showed:** A row ended with the transaction's verdict and a peer's reason.
- **Cause:** Only the assigned column counted as unseen, and the rest of its group was carried from the peer's write.
- **Fix:** The statement fails with `40001`. Putting the whole group back was rejected, since checks and `RETURNING` have by then used the peer's values.
- **Test:** `columns_that_belong_together_lose_to_an_open_transaction_as_one`.
- **Cost:** A retry.
