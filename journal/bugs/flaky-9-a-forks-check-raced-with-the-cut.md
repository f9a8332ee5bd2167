# FLAKY-9: the check of a fork raced with the cut of the links

**Found by** a run of CI.

**How it showed.** `nodes_agree_with_a_model_of_the_merge_rule` ended with two fingerprints. Seed 8 did that in 3 runs of 983, with all rows and conflicts right. One more sync made them equal.

**Cause.** The test was wrong. By the logs, the third depot checks a fork during its last sync, and records that. The second has had its last sync by then, and gets the record only if it comes before the links are cut. A write of the two-second timer was the wrong guess.

**Fix.** The test compares all else as before, and the fingerprints after one more sync. A second model refused the first version, which put off the other comparisons too, and asked for this one.

**Tests.** With the extra sync, seed 8 passed 1,891 runs of 1,891, in 9 of which the race occurred.

**Cost.** One sync.
