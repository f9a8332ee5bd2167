# SLEEPER-3: a cast that lost a fork stayed rounded

**How it showed.** In a model-run check, one depot changed a `numeric` to `int`, and another's change to `numeric(9, 3)` won the fork. A value of 8.88 that only the loser had became 9.000 on every node, unlisted.
When the winner was killed just after the two met, 99,999 values of 12.66 became 13.000. 0.5.0 never erased an original, and kept the 8.88.

**Cause.** Only the winner put originals back, from the snapshot before its merge ([rounding-casts.md](../rounding-casts.md)).

**Fix.** The loser does so too, from its history, after the merge and at each start. It writes what the winner's changes make of the original, so a winner's mask or rounding holds.
Only its own casts count. The entry of a peer's cast may have an earlier write as its old value.

**Test.** `cast_that_loses_a_fork_has_not_rounded_what_only_its_depot_had`, and the two after it.

**Cost.** Each start of a full depot reads, in the background, the tables in which such a cast has ever lost.

**What is left.** A value stays rounded if the loser is lost or its history no longer has the cast, and the winner never had the value or is killed as it merges.
By reading, so does a large value, and one that was written between two casts of the loser.
If the winner has a `USING` that cannot be repeated, a value that only the loser had is listed as the loser rounded it.
