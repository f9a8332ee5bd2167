# FLAKY-10: an expected failure could pass

**Found by** a run of CI.

**How it showed.** CORE-130's case passed once, in 2 s.

**Cause.** By reading, its undo reached the tablet before that had freed the file.

**Fix.** The case waits for the file to go. Its assertion is the same.

**Tests.** `tablet_supplies_a_photograph_that_it_deleted_in_a_former_scope`.

**Cost.** Once CORE-130 is fixed, that wait takes its whole minute.
