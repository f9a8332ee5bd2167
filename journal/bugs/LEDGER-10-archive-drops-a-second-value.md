# LEDGER-10: archiving destroyed the second lost value of a transaction

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** One of an update's values lost and was archived. Another lost later, and soon was in no list.
- **Cause:** The archive had one row for each transaction, and skipped one that was there. The value got its stub all the same.
- **Fix:** The id of an archived row includes its columns, and the list joins all values of one transaction.
- **Test:** `archive_takes_a_second_lost_value_of_one_transaction`.
- **Cost:** `siding status` counts such an entry once for each part.
