# SYNC-933: a released write stays releasable

**How it shows.** Seed 817162 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` ends with "node 1 differs" at `190e3cf5`, and lists no row. That is a false alarm: no node holds a batch back or is in doubt.
The checks after that one did not run.

**Cause.** Both depots release the same position in each of the heal's 12 rounds. It is of a tablet that changed scopes and was then restored. `Replica::releasable` lists a handed-over write for as long as the depot lacks it,
released or not. Each of the simulation's releases is a new row, and nothing syncs after the last two, so the global scope's fingerprints differ. The releases are in the trace; the rest is reasoned from the code.

On real nodes, by reasoning, `siding.release` of that tablet reports each time that it has released something, and writes the same record again.

**Fix.** `releasable` leaves out what the membership has released. The simulation is unchanged.

**Test.** `a_lost_write_in_a_scope_that_was_given_up_is_released_once`.
