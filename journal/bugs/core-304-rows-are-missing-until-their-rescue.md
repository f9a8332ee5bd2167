# CORE-304: rows are missing between a release and their rescue

Found by an independent model-run test of [returned spares](core-250-returned-spares.md). It is older than those.

**How it shows.** After the release of a lost move, the depot shows none of the lost scope's rows for a moment: 2.4 s with 50,000 rows. An UPDATE meanwhile finds none.

**Cause.** The merge takes the closed rows away, and only a later commit inserts their successors (`tables/src/database/moving/rescue.rs`).

**Fix.** The rescue runs before the merge returns. So a statement waits until the merges have returned that were running when such a row was noted (`transaction/doubts.rs`).
We did not mark the table until its rescue, since a merge that is called off would leave the mark behind.

**Tests.** `--case CORE-304`, which is run by hand. The first form of the fix let a `count(*)` answer 0 when its time limit ended the wait.

**Cost.** Once a fleet has had a release, a full depot's statements also wait briefly after it has merged another depot's move of any table. No statement runs during a rescue.

**What is left,** by reading. If the depot is killed in the gap, the rows are missing until the checker's first round after its start. A statement that began before the merge can still check its keys in the gap.

## CORE-450 and 451

At first a statement waited only for the tables that it named. Another such test showed a STABLE function that counted no rows, and a parent that was deleted although it had children.
It now waits for any table. The tests are in `cases_sync_rescued_rows_read_indirectly.py`.
That also ended CORE-452, where DDL ran in the gap, and CORE-453, where a snapshot from the gap stayed pinned. Their cases have each passed once.

## Since 0.6.0

The first login after a start, or after catching up, finishes every rescue that a note tells of (`Checker::finish_rescues`). The case is `table_is_empty_after_a_crash_before_the_rescue`.
