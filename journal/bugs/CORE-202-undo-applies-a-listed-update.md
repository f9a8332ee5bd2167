# CORE-202: an update was both applied and listed after an undo

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** An addition reached the depot before a concurrent delete. The undo put the row back with it, and `update_delete` still listed it, so an operator would count it twice.
- **Cause:** The history has a deleted row as this depot had it, and not as its deleter saw it.
- **Fix:** The undo dismisses those late additions that come back with the row (`undo/late_updates.rs`).
- **What failed:** It first dismissed other values too, even one that no longer fitted its column (CORE-232, from an independent model-run test). Those now stay listed.
- **Test:** `--case CORE-202 --case CORE-232`, and the seeded `undo_keeps_or_lists_all_concurrent_writes`.
- **Cost:** In a table with a sum, one more look-up for each restored row, and a search of the history for each that has a late update.
