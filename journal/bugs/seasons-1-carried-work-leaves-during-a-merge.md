# SEASONS-1: carried work leaves an overdue tablet while it merges

**Found by** an independent model-run check of [the promises](../../docs/promises.md).

**How it showed.** A tablet that had been away for five weeks lacked its old open defects for as long as it took to merge its backlog.

**Cause.** It is not sent the periods that were cut off meanwhile, so its depot's batch is held back until it hides them. It hid them in one step, and merged the batch with their carried rows in the next.

**Fix.** While a tablet holds a batch back, its own regions' periods are hidden only by the merge that this lets through, as a reassigned tablet's old scopes are (`sync/src/replica/reassignment.rs`).

**Tests.** `--case SEASONS-1`.

**A second form.** A tablet that had yet to gain the periods merged its region's batch first, and got the rows a round later. A dependency in such a period did not count while logins were waiting, which was meant for first copies.
But a tablet that has just started waits only for its peer's first word. The exception is now for nodes that wait for a whole copy.
