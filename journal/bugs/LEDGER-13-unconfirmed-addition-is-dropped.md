# LEDGER-13: a strict addition that answered `08007` could not be settled

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** The writer was restored, and the depot had added to the same row. After `siding.settle` the addition was missing.
- **Cause:** A peer dropped its copy if each column had a later winner. But a tally is never beaten, and a beaten value must be listed, which was the rest of STRICT-11.
- **Fix:** A copy is kept while the row lacks one of its edits.
- **Test:** `unconfirmed_addition_outlives_its_writer_beside_a_later_one`.
- **Cost:** Such copies stay in `siding.in_doubt` until they are settled.
