# SYNC-150: a tablet was hung up on, or began rounds without end, while its regional depot carried a hidden scope

This came with the fix of [SYNC-113](sync-113-hidden-scope-given-back.md).

**How it showed.** In 11 of the first 200 runs of a new kind of simulation, in which tablets and their regional depot lose scopes and are given them back. The regional depot refused a tablet with
"it hands over a scope that the two nodes do not share", or the two opened one round after another.

**Cause.** The regional depot asked for the rows of a hidden scope, only to pass them on, and the tablet could not tell that from a wish to hold them. So it tried to hand that scope over, which is refused.
And when it handed another scope over, its repair named all the scopes that were asked for. A repair that names a hidden scope is discarded, which ends the round.

**Fix.** A node's terms say which scopes it applies, if it asks for more. Its peer hands over and repairs only those.

**Test.** `a_tablet_hands_nothing_over_that_its_regional_depot_only_passes_on` has a seed for each.

**Cost.** The terms of a round grow by a byte.

**Second reading (6b77d3c3).** No older test is weaker. The ledger only gains a kind of transaction, and with no regional depot set, the membership's two new methods answer as the trait's defaults did.
The model reads the depot's heads directly, so the new simulations never meet a statement that is late or stale.
