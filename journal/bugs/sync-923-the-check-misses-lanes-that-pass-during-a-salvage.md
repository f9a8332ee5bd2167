# SYNC-923: the check misses lanes that pass during a salvage

**How it shows.** Seed 846006 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` fails at `190e3cf5` with "could read". A tablet that has just salvaged shows transaction 67, one insert, without an unrelated row of transaction 33.

**Cause.** Just before, the regional depot had searched for lanes that can pass its held batch at the first depot. Neither that depot nor the tablet showed 67 at any earlier check, and the tablet's copy came from that depot alone.
The seed passes if a debugger empties the result of `LaneTies::find`.

So the depot applied the lane inside the `Fleet::sync` of `Simulation::salvage`, where nothing is checked. That step is reasoned, since nothing is traced there either. [The guarantees](../../docs/guarantees.md#whole-transactions) allow it.
But only a check on the depot enters a transaction in `passed_between_depots`, so the tablet was not excused.

**Fix.** `salvage` checks the depot after the copy, and before it checks the tablet. That adds a check and widens no excuse, and the seed passes with no other change.

**Test.** `lanes_may_pass_a_held_batch_while_a_tablet_salvages` runs the seed.
