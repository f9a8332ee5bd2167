# MERGE-4: a swap of deferrable keys deleted a row

- **Found by:** an independent model-run test of merges.
- **How it showed:** Two rows swapped keys under `set_aside` on one node, and one was gone.
- **Cause:** The passing duplicate was taken for a hidden row.
- **Fix:** The call refuses a deferrable key, and a stored rule for one hides nothing. Sparing the row would not do,
  since the second UPDATE could not see it.
- **Test:** `swap_of_deferrable_keys_deletes_a_row_under_set_aside`.
- **Cost:** A fleet with such a rule sees all its duplicates again, listed as under `keep`.
