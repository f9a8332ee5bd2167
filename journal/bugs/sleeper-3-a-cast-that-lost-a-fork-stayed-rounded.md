# SLEEPER-3: a cast that lost a fork stayed rounded

**How it showed.** In a model-run check, one depot changed a `numeric` to `int`, and another's change to `numeric(9, 3)` won the fork. A value of 8.88 that only the loser had became 9.000 on every node, unlisted.
When the winner was killed just after the two met, 99,999 values of 12.66 became 13.000. 0.5.0 never erased an original, and kept the 8.88.

**Cause.** Only the winner put originals back, from the snapshot before its merge ([rounding-casts.md](../rounding-casts.md)).

**First fix, in 0.6.0.** The loser did so too, from its history. That missed large values, a value written between two casts, and all that the history no longer had.

**Fix.** No full depot replaces an original [before it has saved it](../saving-before-a-merge.md). What is put back is what the winner's changes make of the original, so a winner's mask or rounding holds.

**Test.** `--case SLEEPER-3`.

**A limit.** If every full depot that had a value is lost, it stays as it was cast. Tablets had it too, but a tablet that is sent a cast cannot tell whether that will stand or lose.
If it stands, no node may have or be sent what it rounded off (ACCESS-3), so a copy in escrow as for a drop would be that leak. The fault destroys the only record that may exist.
`value_stays_as_it_was_cast_if_the_only_full_depot_that_had_it_is_lost` shows it.

**Two gaps of that fix,** found by reading. A large original was written back unread, and so not at all if the winner might mask it. It now takes the same steps as a small one.
And if the loser also gave a row its first scope, the winner's value was under another id than the rounded one. It is now shelved, and waits there for the merge that brings the new id.
Only a value of the global scope follows an id, since any member can make one up.
