# FLAKY-11: a case's offline tablet called a stand-in

Found by a full run of CI. `work_in_a_tablets_old_scope_waits_for_the_head_office` then failed 2 times of 120.

**Cause.** The case cut only the tablet's link to its own depot. After 10 s the tablet called the other as a stand-in, just before the case killed the head office. It handed its work over, and both regional depots
rightly gave the scope up to the office. If the office died before its word reached the tablet, `reached_depot()` was false, which is right too.

**A wrong guess.** The logs first looked as if the depots had given the scope up to a dead office, on an old answer. A trace of the placement showed a new question, which was answered.

**Fix.** The case stops the tablet until the office is dead. Its assertion is the same. A model that had not written the change read it, and agreed that the old set-up was wrong and the new one is as strict.
It then passed 120 times of 120, and its control 30 of 30. It cost nothing.
