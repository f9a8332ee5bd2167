# STORE-610: a salvage took a late write for one that the delete had seen

**How it showed.** Seeds 507130 and 471190 of the crossed simulation. A tablet updated a row that had been deleted and collected, and the depot got that update. The tablet wrote the row again, and was salvaged before
it had a live set. The first update was then listed nowhere, and if the row had moved, its value was erased.

**Cause.** The salvage's epitaph has digests of the writes that the delete saw. It took all that the copy's heads covered, and a late write that has been sent is among those.

**Fix.** It leaves out the writes that the copy still lists, as the other makers of an epitaph do (`Rescue::add_epitaph`).

**Test.** `salvage_takes_no_late_write_that_it_had_sent_for_one_that_the_delete_saw`.
