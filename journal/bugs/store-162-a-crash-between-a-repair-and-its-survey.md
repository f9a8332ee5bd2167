# STORE-162: a crash between a repair and its survey let a salvage drop the row

This came with the surveys of [STORE-64](store-64-lost-rows-passed-for-collected.md). Since [STORE-133](store-133-every-repair-surveyed-its-scope.md) a later repair that brings nothing no longer put it right.

**How it showed.** A depot had a head without its row, as a stolen mate can give it, and a survey found that place vacant. Repair brought the row, and the depot crashed before the next survey. Later it lost a small file
whose keys spanned the row, and mended from a peer that lacked it. The row was readable, and was left out with no loss listed. Rows that a salvage has lost are not at risk, since a survey counts holes as occupied.

**Cause.** `Store::publish` merged first and surveyed afterwards. A row in a gap whose places are all vacant passes for one that was collected and then uncovered.

**Fix.** The empty file `rows/UNSURVEYED` is on disk from before a repair is merged until its survey is (`rocks/collected_places.rs`). A start that finds it surveys every scope anew, and a salvage that finds it goes without the surveys.
It also stays until the next start if the survey fails, or if the disk fails the merge, whose write may yet be in the log.
Surveys now take turns, too, since one that had begun before a repair could be written after the repair's own. That race has no test.

**Tests.** `a_salvage_keeps_a_repaired_row_whose_survey_a_crash_had_prevented` and `a_salvage_keeps_a_repaired_row_that_no_start_has_surveyed`. `a_salvage_keeps_a_repaired_row` is their control.

**Cost.** Each repair makes a file and syncs a folder, and fails if it cannot. A start after a crash in a repair reads the keys of all items in the scopes that have been collected in.
A salvage that finds the mark cannot tell what a peer has collected from what is lost, as before there were surveys: it may keep a deleted row, and list a loss for it.

**Second reading (cb4d717f).** The tests are stricter: the same verdict, from the files as they really are during the merge, with one more moment for the crash and two checks that the mark goes.
The crash is still made by putting files back, so nothing shows that the mark is synced before the merge.

**Attack on STORE-160 to 162.** A node mended from a salvaged depot in 192 combinations: rows updated or not, three kinds of loss on the depot, four kinds of damage on the node, and the node having the tombstones,
having collected them, or having had a live set, with or without the mark. No live row was lost. Deleted rows showed only where both had lost the deletes, or where the mark had taken the surveys away.
In the second case no further loss need be listed, and the rows could stay for good, which was [STORE-200](store-200-repair-spread-a-row-whose-delete-was-lost.md). With its fix they went in every combination, once the node that deleted them was met.
