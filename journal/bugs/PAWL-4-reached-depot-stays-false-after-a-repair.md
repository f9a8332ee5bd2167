# PAWL-4: `reached_depot()` stays false although depots have all of the tablet's rows

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** (a) Damage takes some of a tablet's rows from the depot, and some rows of a `local` table. The tablet repairs the depot, and the entry for its rows goes. `reached_depot()` stays false, for new commits too, while the entry for the local table is listed. After a backup `is_safe()` is true beside it. (b) The damaged depot is switched off after its entry has spread. Two sound depots have every row and `is_safe()` is true, but `reached_depot()` is false (seen twice, no case). `docs/watching.md` says that it is false "until a depot confirms the work again". By reading, `delivered_through` waits with it. 0.7.0 says true in (a).

**Cause.** Read, and the control agrees. `Node::unsynced` (`net/src/fleet/delivery.rs`) counts no depot at all while `has_writes_lost_by` is true, and that goes by the damaged depot's entries alone. An entry with no places, as that of a local table or of no table, stands for every hole (`listed_places` in `store/src/repair/lacks.rs`). Unlike `lost_writes`, it does not take off what the depot reports as present.

**Fix.** Each depot is judged by itself. One that has listed writes reports which, and it counts if its report has all of them that the author has.

**Cost.** A sound depot writes a report for such a scope, and counts about 2 s later. One of 0.7.0 counts only once the entry has gone.

**Tests.** `--case PAWL-4`. The controls are in `cases_safety_reached_after_a_repair.py`.
