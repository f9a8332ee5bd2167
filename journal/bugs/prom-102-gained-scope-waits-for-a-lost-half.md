# PROM-102: a tablet waited for a lost half that its depot did not need

**How it showed.** In seed 9700497 of the simulation's racing moves, a depot moved rows and was restored. A tablet of one scope had been given all. It held the other depot's batch back, awaiting the first position
of the lost writer in a scope that it was to gain. That depot waited for nothing. Seed 31008552 ended alike. So did seed 9800022 of the mixture, in which no node's scopes change. No row was lost or shown in part.

**Cause.** It was the same in all three, and had nothing to do with gaining. The tablet held a mate's batch back for an old half, in a scope that the mate lacks. That is right, since it could not redo the half itself.
The depot had redone it, so a batch of its own would not have waited. But the tablet told the depot to leave out what the mate's had brought. The two could then only be applied together, and the mate's waited for good.

**Fix.** A round does not count on another peer's stuck transfer that requires copies in a scope which this peer sends, nor on those behind it (`waits_for_copies` in `sync/src/staging/transfer.rs`).
The depot's batch is then whole, and the mate's turns out to be redundant. The rule for what may be shown is unchanged.

**Tests.** `a_depots_batch_does_not_wait_with_a_mates_for_an_old_half_that_it_has_redone` shows it without a seed. `a_tablet_gains_scopes_although_half_of_a_move_was_lost_with_its_depot` and
`a_depots_batch_does_not_count_on_a_mates_that_waits_for_a_lost_copy` replay the three seeds.

**Cost.** The rows of such a transfer come a second time, from the depot.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
