# PROM-102: a tablet that gains scopes waits for a lost half that its depot does not need (open)

**How it shows.** In seed 9700497 of the simulation's racing moves, a depot moved rows and was restored. A tablet of one scope had been given all. It held the other depot's batch back, awaiting the first position
of the lost writer in a scope that it was to gain. That depot waited for nothing, and nothing had been released. No row was lost or shown in part.

**Cause.** Not found. The lead is `unmet_by_gaining` in `sync/src/apply/readiness.rs`, which makes a gained scope meet the needs of heads that are applied already. The simulation releases only what the depot itself awaits,
where `siding.release` also covers what a tablet has told it, and with that wider release the seed passes. So an operator can end the wait.

Seed 31008552 ends alike, and gives a second lead. There the awaited position is in no head's needs, only among the redoable ones, and the tablet names a mate as the sender whose batch waits for it.
So the depot's batch may be counting on that mate's held one.

Seed 9800022 of the mixture fits that lead, and no node's scopes change in it. The lost halves were released, and the depot had redone the copy. A tablet still held both its mate's batch and the depot's,
for a position that was only redoable, in a scope that the mate lacks. With the wider release it passes too, but takes a second one.

**No fix has been tried.** It was found too late.

**Test.** `a_tablet_gains_scopes_although_half_of_a_move_was_lost_with_its_depot` replays that seed, and is expected to fail. Any change in the order of events can make it pass without a fix.
