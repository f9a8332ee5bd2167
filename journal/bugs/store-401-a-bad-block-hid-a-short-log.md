# STORE-401: a bad block hid that the log was short

**How it showed.** The test that harms two files at random ([segment-faults.md](../segment-faults.md)) lost acknowledged updates at seed 156, and the salvage listed nothing.
It has nothing to do with segments, and earlier releases have the same code.

**Cause.** The end of the log was gone, and a table had a bad block with the count of the log's writes. With that count in doubt, the salvage went by the numbers in the log itself.
But two failed starts had already turned the rest of the log into a table, so it found none, and concluded nothing.
After the first fix, seed 146 found the other end: the log's first record was spoilt, and the numbers that were left had no hole between them.

**Fix.** A count that is newer than all the gaps over it is the last, wherever it is. If there is no such count, the log is taken for short when the note of heads has a lane further on than can be read, or is lost too.
Without the counts, a log also lacks a write if a sound record follows a flaw.

**Test.** `a_lost_part_of_the_log_is_listed_although_a_table_has_lost_the_count_of_writes`.

## A whole log

That left two losses unlisted, and both were reproduced.

**The older of two logs.** Comparing the log's first sequence number with the tables' had been tried, and failed, because the first start has turned the log into a table by then.
Now a start that finds such a gap reads the count from a read-only database first. If that fails, the logs stay as they are, and the salvage finds the gap too.
A failed ingestion leaves the same gap, so it counts only where the count cannot be read. Each start reads the logs once more for this.

**A log with only local rows.** No head tells of those. If the watermark is ahead of the last count that can be read, every local table is now listed, since nothing can say which has lost a write.

To list an unknown loss whenever the count is unreadable would have been shorter. But that block is in every table, so nearly any lost file would have raised an entry that no peer could end.

**Tests.** The same test, and `a_lost_log_with_only_local_rows_is_listed_although_a_table_has_lost_the_count_of_writes`. That one passed unfixed at first, since its bad block also had the list of segments.
