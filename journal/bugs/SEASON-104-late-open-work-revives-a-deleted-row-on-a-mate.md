# SEASON-104: a returning tablet's open work revives the deleted row that it refers to, on a mate

**Open.**

**Found by** varying the case of [TITHE-5](TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md). 0.7.0 has it too.

**How it shows.** A tablet inserts open work that refers to a row, and stays away for eight weeks. The row is deleted meanwhile. The tablet's first call on its return breaks off, and it then meets a mate, which shows the row until it reaches a depot.

**Cause.** The tablet carries its open work with its stale copies of all that this refers to. The mate has dropped the old period with the delete. By reading, so it is for a row that the tablet has given a later time.

**A failed attempt.** We had a tablet carry no row that it had not itself placed unheard, and the case passed. But an open defect from the field then lost the inspection that it refers to, on the tablet and on its mate, for as long as the head office was down
(`open_work_from_offline_keeps_the_aged_row_that_it_refers_to_while_the_head_office_is_down`). That takes no delete and no broken call, so it is the worse bug, and the change was taken out. It is the same trade as in [EXCUSE-4](excuse-4-reopened-work-vanishes-from-its-tablet.md).

Two ways out of it were not built. A regional depot, which has the deletes, could carry such rows while the tablet still shows the period. Or a tablet could remember the ids of the deleted rows in the periods that it drops.

**Tests.** `--case SEASON-104`, which is expected to fail.
