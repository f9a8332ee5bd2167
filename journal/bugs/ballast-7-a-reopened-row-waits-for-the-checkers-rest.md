# BALLAST-7: a reopened row waits for the checker's rest

**How it showed.** `earlier_rows_leave_with_their_values_once_every_tablet_has_answered` failed once on busy cores: a reopened defect was not back after 60 s. Six copies beside a build then all took over 25 s, with the head office idle.

**Cause.** After it has reviewed the suspects, the checker rests twenty times as long, and it did nothing else meanwhile. The review after 21,000 rows had got new ids took seconds. Our first guess was that it waited for compaction.

**Fix.** Only the review rests. Notes are seen to as usual, and six copies on busy cores took 3 to 4 s.
