# LEDGER-20: a depot's history had one write twice, as won and as lost

- **Found by:** an independent model-run check of clients' records, in seeds 7019 and 7123.
- **How it showed:** Only under load, for rows that were written concurrently and moved. About 30 directed tries missed it.
- **Cause:** A move copies a row's lost updates too. If that move loses to another, its copies arrive in a fragment that has none of the row's newer marks. The recorder took a lost value for news if no stored cell had its version, although the depot had since ended it.
- **Fix:** A value that a stored cell ends is no news.
- **Test:** `history_has_a_write_once_although_a_losing_move_has_copied_it`, which was written from a reading of the recorder. The two seeds' records were not kept, so that they had this cause is inferred from the symptom.
- **Cost:** One more pass over a row's cells for each new lost value.
