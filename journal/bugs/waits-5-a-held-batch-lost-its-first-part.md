# WAITS-5: a held batch lost its first part after 14 days

Found by an independent model-run test of 0.4.0.

**How it showed.** A lost tablet's upload had come in two parts, and was held. After 15 days there was nothing to release.

**Cause.** The first part was an interrupted transfer, and a timer gave it up.

**Fix.** One test says what is held work, and includes such parts (`Transfers::has_held_work_in`). The timer asks it, and so do the limit on overhead and the tidying after a sender leaves the fleet.

**Tests.** `held_batch_loses_its_first_part_after_two_weeks`.

**Cost, and what is left.** The part keeps its disk space for as long as the hold lasts.
