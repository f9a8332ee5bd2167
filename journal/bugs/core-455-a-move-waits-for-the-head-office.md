# CORE-455 (open): a move waits for the head office

**Found by** an independent model-run test of the fix of [SYNC-960](sync-960-regional-depot-misses-its-own-write.md), which caused it.

**How it shows.** A regional depot writes a row and gives that scope up. A tablet that lacks the write moves another row from there into the depot's scope. The depot holds the move back until the head office can be reached. Unrelated work passes.

**Cause.** The depot knows what it has handed over by lane, and not by row.

**Not fixed.** The depot would have to keep the ids of those rows. We kept SYNC-960's fix, because a wait that ends is better than a wrong answer. It makes D73 weaker.

**Test.** `--case CORE-455` is expected to fail.
