# CORE-304: rows are missing between a release and their rescue

Found by an independent model-run test of [returned spares](core-250-returned-spares.md). It is older than those.

**How it shows.** After the release of a lost move, the depot shows none of the lost scope's rows for a moment: 2.4 s with 50,000 rows. An UPDATE meanwhile finds none.

**Cause.** The merge takes the closed rows away, and only a later commit inserts their successors (`tables/src/database/moving/rescue.rs`).

**Fix.** The rescue runs before the merge returns. So a statement that reads such a table waits until the merges have returned that were running when one of its rows was noted (`transaction/doubts.rs`).
We did not mark the table until its rescue, since a merge that is called off would leave the mark behind.

**Tests.** `--case CORE-304`, which is run by hand. The first form of the fix let a `count(*)` answer 0 when its time limit ended the wait.

**Cost.** Once a fleet has had a release, a full depot's statements also wait briefly after it has merged another depot's move of their table.

**What is left,** by reading. If the depot is killed in the gap, the rows are missing until the checker's first round after its start. An INSERT and its foreign keys do not wait.
