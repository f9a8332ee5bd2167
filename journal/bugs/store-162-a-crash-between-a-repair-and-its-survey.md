# STORE-162: a crash between a repair and its survey lets a salvage drop the row (open)

This came with the surveys of [STORE-64](store-64-lost-rows-passed-for-collected.md). Since [STORE-133](store-133-every-repair-surveyed-its-scope.md) a later repair that brings nothing no longer puts it right.

**How it showed.** A depot had a head without its row, as a stolen mate can give it, and a survey found that place vacant. Repair brought the row, and the depot crashed before the next survey. Later it lost a small file
whose keys spanned the row, and mended from a peer that lacked it. The row was readable, and was left out with no loss listed. Rows that a salvage has lost are not at risk, since a survey counts holes as occupied.

**Cause.** `Store::publish` merges first and surveys afterwards. A row in a gap whose places are all vacant passes for one that was collected and then uncovered.

**Not fixed, for lack of time.** No fix was tried in code. Voiding the survey before each repair would bring back the cost of STORE-133, since most repairs bring only overwritten places.
What should work is a mark on disk while a repair is merged. A start that finds it would survey anew, and a salvage that finds it would ignore the surveys.

**Tests.** `a_salvage_keeps_a_repaired_row_whose_survey_a_crash_had_prevented` is expected to fail. `a_salvage_keeps_a_repaired_row` is its control.
