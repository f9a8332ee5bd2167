# KNOWN-3: a deleted and collected row came back after `siding.release`

**How it showed.** One held batch had a row's insert, and another a move of it whose other half was lost. The row was deleted and
collected meanwhile. When both were released and applied in one step, the row was visible again.

**Cause.** `Sieve::sift` dropped the old root, since it was behind the heads. On that path it did not look at what was left, so the
move's copy of the root passed for the real one.

**Fix.** The check for a copy without its root runs after the old cells are dropped, too.

**Tests.** `a_released_move_brings_no_row_back_beside_an_old_batch_with_its_root` and `a_deleted_row_stays_deleted_after_a_release`.

**Cost.** None.
