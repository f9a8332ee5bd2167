# LEDGER-3: an undo also took back the update before it

- **Found by:** an independent model-run check of clients' records. MERGE-12 is the same bug.
- **How it showed:** An offline tablet changed 'sound' to 'cracked' and then to 'mistake'. Undoing the second gave 'sound'.
- **Cause:** The depot took the last value that it had for the one that the update replaced.
- **Fix:** Edits are numbered, so the recorder sees that one is missing, or that a mark ends one that never came, and flags the entry. Undo then fails with `55000` and names the row, if it would have to put that value back.
- **Not chosen:** Sending overwritten values to the depot would make sync a log, and grow with the edits rather than the rows.
- **Test:** `undo_of_an_offline_update_keeps_the_update_before_it`, `undo_does_not_warn_that_an_overwritten_value_never_came`. Both accepted a warning. They now demand the exact result, or an error that names the row and changes nothing. A second model agreed to that change.
- **Cost:** The flag is for a whole entry, so one unknown column refuses the others. A repeated value counts as an edit. The entries that 0.4.0 recorded have no flag.
- **Quiet columns** have no numbers, so each update of one also writes a hash of what it replaced, which the undo looks for in the history (`schema/quiet_traces.rs`). Marks would have grown with each author. A count was built first, and was wrong both ways under concurrent writes (CORE-127, from an independent model-run test).
  It costs one cell for each such column, and the undo of a second offline write of `updated_at`. `undo_gives_a_quiet_column_the_last_value_that_the_depot_had` shows it.
- **Found by the model:** `cases_undo_random.py` showed two gaps in the first fix. A value that went from 1 to 2 and back looked unchanged (seed 15). The delete of any row with a tally looked partial (seed 5).
