# FLAKY-12: the rows of two nodes came in either order

**Found by** a run of CI.

**How it showed.** `transcript::migrations` read two entries of `siding.conflicts` without `ORDER BY`, and got them the other way round. It did that once in 24 runs on a busy machine.

**Cause.** The test was wrong. Entries of one table and kind come in the order of their row ids. An id begins with the second in which its node started, and goes on with a random number. The depot had inserted one row and the tablet the other. So the order was a toss-up whenever both had started in the same second, which a fast machine makes more likely. All nodes still had the same order, which is all that is promised.

A temporary build that set that second proved it. Of 8 runs each, 0 failed with the depot's ids first, 8 with the tablet's first, and 5 with a tie.

**Fix.** The statement orders by `id`. The expected rows are the same.

**Cost.** None.
