# SEC-5: a depot stored things that it could never send on

**How it showed.** Swollen heads, an item that two repairs had grown beyond a chunk, or a row at the place of the founder's certificate each stopped
returning or new tablets for good.

**Cause.** Heads had no limit and did not count towards a frame's size. Cells that came for a place behind a head were stored there, whatever was
there already.

**Fix.** A head and an item have limits, which every node checks on arrival, and a frame ends early when its heads are large. A batch may have one
item for each place. Cells that come for a place which another row has, or which they would overfill, get a new place of the receiver's own
(`store/src/write/room.rs`). They are not refused, since an honest mate may be the one that brings them.

Heads cannot be deleted, and a new node keeps them all in memory, so a tablet may also bring a node only 16 MB of its own for each of its scopes
(`sync/src/staging/head_allowance.rs`). At first each node counted only what the tablet had brought itself, so each mate gave it a fresh allowance. A node now
counts every head that it merges against its signer, and still refuses only the signer's own batches.

**Tests.** The three in `hostile/poison.rs`, `many_large_heads_do_not_stop_the_fleet`, `a_tablet_cannot_make_heads_without_end` and
`a_tablet_cannot_make_further_heads_through_a_mate`.

**Cost, and what is left.** One more look-up for each head that is sent or merged, and each item that arrives from behind a head; and
a local key for each node whose heads have been merged. Two batches that bring different rows for one *new* place were SEC-20. **Left:**
a mate that has not heard of the thief's heads, or has them only from a seed, can take one allowance, and passes it on. To refuse that mate would be to refuse its own work.
And two signed cells that a thief has put at one place on two nodes both spread, but those nodes' fingerprints go on differing.
`two_signed_cells_for_one_place_leave_no_difference` shows the second, and is expected to fail.

The allowance cannot be closed. A mate that has not heard sees the same batch from the thief as from an honest tablet that has used none of its allowance, and must take it. The mate's own work then rests on it.
Each mate adds one allowance at most, and none once it has heard of the revocation. So this is a limit, and was not fixed. Its first test asked the depot to refuse the honest mate's batch, which would
have stopped those two from converging. `a_mate_that_has_not_heard_passes_on_one_allowance_of_heads_and_no_more` asserts the bound instead.

The two signed cells could be closed, but no fix has been tried. An unsigned cell that is displaced gets a later version, and so replaces itself at the old place. A signed one cannot. To let a displaced copy win
the tie fails, since the thief chooses the old place and can make it the greater. The place would have to go to the lesser row on every node, which takes a merge that can move a stored cell which no change beats.
Both nodes have all rows meanwhile, and give the same answers but for `siding.fingerprint`.

**Three more fixes of the signed cells were reasoned through, and none was built.**

- *Sign a version's time but not its author, so that a displaced cell can take the next author.* That would pass the test and close nothing. Cells of earlier releases must go on verifying, so a thief signs in the old form, or names
  the greatest author. And any relay could then renumber any signed cell, which `lapse.rs` takes for news, and by whose version `latecomers.rs` knows a scoping.
- *Accept a signature for any of the eight versions before the cell's.* The thief starts at the eighth.
- *Leave a signed item's place out of its hash.* Fingerprints also count items, and a displacement can join two into one.

What would hold is an unsigned time of displacement beside the signature, which breaks only ties and has the rising ceiling of forged times. It changes the stored cell, the chunk and the merge rule.
