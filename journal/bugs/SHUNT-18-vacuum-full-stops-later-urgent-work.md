# SHUNT-18: VACUUM FULL on a receiver keeps later urgent work behind the backlog

**Found by** an independent model-run test of the fix that has `VACUUM FULL` drop parcels.

**How it showed.** A tablet's urgent insert passed its backlog. The depot ran `VACUUM FULL`. The tablet's urgent update of that row, made afterwards, did not pass the backlog (C36), and `siding.peers` gave no reason. It is the same from a depot to a tablet. Unrelated urgent work still passes. It takes no fault, and 0.7.0 delivers the update.

**Cause.** The shelf is also the receiver's only record of which transactions have come early. `Shelf::clear` forgets their dots, so the update's condition is not met (`has_dots` in `session/courier.rs`), although the node shows the insert.

**Fix.** It came with the fix of TALLY-2. The shelf keeps which transactions its dropped parcels had brought, without their values. That is only in memory, so after a restart such an update still waits for the backlog.

**Tests.** `tablets_urgent_update_passes_a_backlog_after_vacuum_full_on_the_depot`, `depots_urgent_update_passes_a_backlog_after_vacuum_full_on_the_tablet`, and the control `tablets_urgent_update_of_an_urgent_insert_passes_a_backlog`.
