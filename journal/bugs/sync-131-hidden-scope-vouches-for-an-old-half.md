# SYNC-131: a mate's hidden scope was taken to have the old half of a move

This came with the fix of [SYNC-18](sync-18-lost-old-half-of-a-move.md), and that of [SEC-43](sec-43-last-writes-lost-with-a-mate.md) keeps scopes hidden for longer.

**How it showed.** One transaction moved a row from scope a to b, and updated another in c. A tablet that had lost a and hidden it got the update. Its mate, with a and c, then showed the update while the row was still in a.

**Cause.** A node does not wait for an old half, or a fellow copy, in a scope that the sender holds, since the sender has seen to it. A hidden scope is still sent, to hand it over, but nothing arrives or is forwarded there.
The sender's rights do not tell: the mate may hear of the loss in that very batch, or the scope may have been given back.

**Fix.** A manifest that says which scopes it is whole in also says which of them are hidden, and says it again when that changes. Those stand for no copy, in a batch, in the offer of a new scope, or in an answer that overtakes.

**Test.** `a_hidden_scope_of_the_sender_stands_for_no_old_half`.

**Cost.** The first manifest of a round is a byte longer, on the wire and in staging files.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
