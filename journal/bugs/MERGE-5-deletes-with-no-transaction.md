# MERGE-5: the deletes of a refill had no transaction

- **Found by:** an independent model-run test of merges.
- **How it showed:** A tablet inserted `max(id) + 1` and deleted 300 rows. The depot gave no warning, and the undo restored none.
- **Cause:** Such a delete must lose to any other, so all had one fixed version.
- **Fix:** It has its transaction's time and author, under a floor that sorts below that fixed version.
- **Test:** `undo_leaves_out_the_deletes_of_a_transaction_that_inserts_from_the_table`.
- **Cost:** A few bytes. A peer's refill of a table is now warned of as a mass delete.
