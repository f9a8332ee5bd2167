# PAWL-6: rows in a hole have "reached a depot" once the damaged depot is revoked

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** A depot is salvaged while a tablet is away. A new depot takes its rows and heads, and the damaged one is revoked with `force => true`. The tablet returns over a thin link and hears of the loss. `reached_depot()` is true while the only depot has 49,696 of its 100,000 rows. It is false if the damaged depot is only stopped. `is_safe()` is rightly false. 0.7.0 says true in both.

**Cause.** Read, and the control agrees. `Node::unsynced` (`net/src/fleet/delivery.rs`) heeds only the entries of nodes for which `is_depot` holds, and that is false for one that is shut out. The holes that it has passed on are still there.

**Fix.** The entries of every node that is or was a depot count, and a successor counts once it reports the writes, as for [PAWL-4](PAWL-4-reached-depot-stays-false-after-a-repair.md).

**Tests.** `--case PAWL-6`. The controls are in `cases_safety_reached_after_a_repair.py`.
