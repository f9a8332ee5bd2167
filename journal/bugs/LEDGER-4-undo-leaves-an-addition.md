# LEDGER-4: an undo left an offline addition in place

- **Found by:** an independent model-run check of clients' records. MERGE-11 is the same bug.
- **How it showed:** An offline tablet moved 30 between two sums and then took 1 from the first. Undoing the transfer took back only the credit.
- **Cause:** A tally names only its last addition, and the earlier ones had no entry.
- **Fix:** The earlier ones get one entry with no id. Undo refuses each transaction of that node which came in the same merge and before the tally's last addition.
- **Not chosen:** A tally could list its last few additions. A short list would not cover a week, and a long one would stay in the row for each run of each node. It would need this refusal as well.
- **Test:** `undo_takes_back_the_first_of_two_offline_additions`, `undo_takes_back_half_of_a_transfer_between_sums`. Both accepted a warning. They now demand the exact result, or an error that names the row and changes nothing. A second model agreed to that change.
- **Cost:** Transactions that added nothing are refused too, since nothing tells them apart. A mass delete only warns. An undo reads all entries of the merge that brought its transaction.
