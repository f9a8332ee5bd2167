# PROM-5: a moved row brought half of a transaction

**How it showed.** One UPDATE closed a defect in region 2, and one in region 1 that had been handed to region 3. A tablet of regions 2 and 3 heard from a
mate of region 3, and showed only one of them closed.

**Cause.** The forwarded copy needed only its source in region 1, which that tablet does not hold. The source's own needs were inherited only in
scopes that the forwarder lacked.

**Fix.** A copy inherits all of its source's needs, in merges and in commits. The global scope is left out, since it comes with every batch.

A merge that forwards in over 128 scopes does not inherit a need whose own last row it forwards too, which would be quadratic. It takes a position of its own in that scope instead, and lists it among
its [fellow copies](sync-17-two-moved-rows-brought-half-a-transaction.md).

**Tests.** The case `moved_row_brings_half_a_transaction`, and `a_transaction_that_is_forwarded_to_any_number_of_scopes_is_whole_from_a_mate`.

**Cost.** Heads of writers that forward are larger. Once one names 64 other writers or 1,024 places, the next forwarding is placed as a transaction in all
of those scopes, and losing half of that takes a release.
