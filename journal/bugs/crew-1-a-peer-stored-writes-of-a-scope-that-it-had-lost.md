# CREW-1: a strict peer stored writes of a scope that it had lost

Found by an independent model-run test of sync.

**How it showed.** A strict tablet had yet to hear that its only peer had lost its scope. Each write got `08007`, and the peer kept nothing. The same `UPDATE` then got success.

**Cause.** Only the writer asked who holds the scope, by its own roster. The peer dropped its copy at the confirmation. A commit that changes nothing went by a sequence that advances although the round leaves the scope out.

**Fix.** The peer says "stored" only while it shows every scope of the rows and is to go on holding it, which covers shed scopes and dropped periods too. If it loses one afterwards, it sets the copy aside. A commit that changes nothing goes by the scopes that the peer applies in this round.

**Tests.** The two cases of CREW-1, that of TALLY-6, where the peer had dropped a period, and `strict_tablets_are_destroyed_while_their_depot_loses_the_scope`.

**Cost.** Such a write is refused only at its time-out, since no message of level 0 says why. A copy that is set aside stays until it is settled, or 16,384 later ones push it out.

**What is left.** A peer of 0.7.0 still says "stored".
