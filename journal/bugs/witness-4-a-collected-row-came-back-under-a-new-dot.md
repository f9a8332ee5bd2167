# WITNESS-4: a collected row came back under a salvage's new dot

**Found by** seed 48000516 of `a_salvage_leaves_no_deleted_row_alive`, through the new assertion that no collected row is alive.

**How it showed.** A tablet deleted and collected a row that only one mate had. Both were then salvaged before they had delivered. The tablet lost the lanes of the insert and of the delete, and the mate gave the row a new dot. The row came back on every node for good. A loss was listed.

**Cause.** The note of collected places names dots, so it did not know the row by its new one. When the original root came, the sieve did not ask the note, since the row already had a root.

**Fix.** It asks whenever a root comes at another dot than the stored one, and deletes the row anew. That delete counts only the insert as seen, so every update is listed.

**Test.** `a_collected_row_that_is_back_under_a_new_dot_is_deleted_once_its_original_comes`.

**What is left.** The row shows until the original comes, and for good if no node has that.
