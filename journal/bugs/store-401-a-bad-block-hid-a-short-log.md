# STORE-401: a bad block hid that the log was short

**How it showed.** The test that harms two files at random ([segment-faults.md](../segment-faults.md)) lost acknowledged updates at seed 156, and the salvage listed nothing.
It has nothing to do with segments, and earlier releases have the same code.

**Cause.** The end of the log was gone, and a table had a bad block with the count of the log's writes. With that count in doubt, the salvage went by the numbers in the log itself.
But two failed starts had already turned the rest of the log into a table, so it found none, and concluded nothing.
After the first fix, seed 146 found the other end: the log's first record was spoilt, and the numbers that were left had no hole between them.

**Fix.** A count that is newer than all the gaps over it is the last, wherever it is. If there is no such count, the log is taken for short when the note of heads has a lane further on than can be read, or is lost too.
Without the counts, a log also lacks a write if a sound record follows a flaw.

**Test.** `a_lost_part_of_the_log_is_listed_although_a_table_has_lost_the_count_of_writes`.

**What is left.** If the log is lost whole, and had only rows of local tables or local records, no head tells of it. Nor does anything tell of the older of two logs, if a crash during a flush,
the loss of that file and a bad block at the counts all come together. Comparing the log's first sequence number with the tables' was tried for that, and failed: the first start has turned the log into a table by then.
