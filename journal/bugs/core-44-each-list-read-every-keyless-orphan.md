# CORE-44: each list of conflicts read every keyless orphan

**Found by** an independent model-run test of the fixes of scopes.

**How it showed.** After 200,000 parents were deleted, the empty list took 3 to 6 s.

**Cause.** CORE-3's fix kept each orphan as a suspect.

**Fix.** An orphan is filed under its parent's key, and becomes a suspect when a note says that a row has got that key.

**Tests.** `--case CORE-44`, and `keyless_child_follows_a_parent_that_comes_back_after_a_restart`.

**Cost.** The list is still slow until the background round, some 3 s after a delete of 30,000 parents: 0.5 s, and then 0.014 s. The case first measured within that time, and now waits for the round. Inserts of such parents keep notes. A record outlasts its row, and is not found once the key's type has changed.
