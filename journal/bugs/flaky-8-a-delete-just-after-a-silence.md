# FLAKY-8: a case deleted a value just after a peer had fallen silent

**Found by** a run of all cases with a round trip of 40 ms in place of 1 ms.

**How it showed.** `absent_tablets_unfinished_batch_keeps_a_deleted_value` failed in 3 runs of 77: the file stayed.

**Cause.** The case was wrong. It kills a tablet, has a mate deliver a row, and deletes that. If the depot took the tablet for silent between the last two steps, the tablet's connection kept a snapshot with the row, for the ten minutes that docs/corner-cases.md gives. With the steps forced into that order it failed 14 times of 14.

**Wrong guesses.** That the value was still being fetched at the kill, and that its record of an early arrival had outlived the row.

**Fix.** The case waits until the tablet counts as disconnected. Its assertions are the same, and a second model has agreed.

**Cost.** About two seconds of that case.
