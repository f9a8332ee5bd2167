# SYNC-910: an old hand-over counts for a restored depot's change

**How it shows.** A restored depot reassigns an offline tablet. A month later the tablet's work in its old scope is refused as lapsed, though it never handed that over. The work stays on its disk.

**Cause.** A hand-over named its terms by the change's number and signer. The restored depot had used that number before, for a change that the tablet had handed over for.

**Fix.** It now names them by a digest of the whole change (`members/src/lapse.rs`). So does `siding.distrust`. Only what earlier releases have stated goes by the number.

**Test.** `an_old_hand_over_does_not_count_for_a_restored_depots_change`. A random column decides between the two changes, so it meets the bug in half of its runs.
