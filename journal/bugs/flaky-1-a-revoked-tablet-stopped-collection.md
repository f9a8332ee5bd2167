# FLAKY-1: a revoked tablet stopped collection

An independent model-run test traced three failures of the fault run to this. A tablet's urgent transaction had passed its backlog, and the tablet was lost and revoked. Tombstones then stayed for 384 days.

**Cause.** SYNC-600's rule waited for the backlog of any author that the roll call had not asked, even if it could never come.

**Fix** (`sync/src/gc/collector.rs`). An author that may no longer deliver is waited for during one more roll call. That tells every member, and brings what they took before they heard. Letting go at once would have reopened SYNC-600 for a mate that had not heard.
An earlier attempt only counted such tombstones in a new column, and excused them in the fault run. It was taken out.

**Test.** `tombstones_go_once_a_lost_tablet_with_urgent_work_is_revoked`. The extra roll call has no test of its own. **Cost.** That roll call.

**What is left.** Marks are still kept for a year. The simulation still excuses the tombstones of an author that lost both its scope and its backlog.
