# MERGE-23: two depots undid one addition twice

- **Found by:** an independent model-run test of merges.
- **How it showed:** One depot moved a row while an addition reached the other. Each then undid it.
- **Cause:** The record of an undo is for a scope, and the depots had the entry under different ones.
- **Fix:** Each row whose sum is changed back gets a record, as a restored row does.
- **Not chosen:** Going by the scope of the row's insert would skip a part of the transaction that arrives after a release.
- **Test:** `addition_to_a_moved_row_is_undone_once_on_each_depot`.
- **Cost:** A small row on the depots for each.
