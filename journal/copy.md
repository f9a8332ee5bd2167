# One large COPY, and enrolment

**Problem.** One COPY of a million rows with a primary key ran at 0.3 of PostgreSQL's speed, against a target of 0.7. Three fifths of its CPU was on the session's thread before the merge began. **It is now at about 0.4, on three cores.**

These are shares of the 9.5 s of CPU that the first profile had, on three cores of a busy machine.

| on the session's thread | before | after | how |
| --- | --- | --- | --- |
| Looking for each key among the transaction's rows and the stored ones | 10% | 1% | A new claim shows that no own row has the key, and one scan serves all rows (`transaction/load.rs`). It also holds for keys in no order, and for `INSERT ... SELECT`. |
| Reading values, mostly timestamps | 7% | under 1% | A second thread does it (`copy/read_ahead.rs`). It reports no error, so the session reads a bad value again and fails at the right line. |
| Taking and releasing the locks | 14% | 5% | Locks that nobody contests became smaller, for the sake of large UPDATEs. |
| The rest of each insert | 11% | the same | |
| Drafting the commit | 7% | the same | |

The first two together took it from 7.8 s to 4.9, in one run each under the profiler. With everything, and others' changes to the merge, three turns took 4.3, 4.4 and 4.4 s, against 7.0, 6.3 and 6.4. The CPU fell from 8.0 s to 6.5. PostgreSQL took 1.7 to 1.9 s.

**What it costs.** A load into a table that the transaction has made or emptied now takes a lock for each key, and no longer builds an index of its own.

**Not built.** Encoding and sorting the draft on another thread would save a tenth of the session's time, and a vector for ascending row ids a twentieth. A set of claims for each transaction, outside the table of locks, would need a second way to wait and to find deadlocks.

**Neighbouring locks.** Taking and releasing the locks was later 9% of the CPU, all on the session's thread, since each missed the processor's cache. Sixteen neighbouring keys or rows now share a hash, and lie side by side.
Three turns on a busy machine took 4.85, 5.18 and 4.19 s against 5.52, 4.95 and 5.34, and 6.6, 7.1 and 6.6 s of CPU against 7.0, 7.3 and 8.6. Keys that end in text gain nothing.

## Enrolment

With 400,000 rows, a tablet takes about 10 µs of CPU for each: a fifth to decode, half to merge, and a fifth to write files. At the full size that is 20 s of two cores however well they overlap, against a target of 12.

Only the decoding leaves a core idle, so merging during it could save at most 4.5 s. That was not built. Items come by writer and not by row, so no row is known to be whole before the last frame, and the sender's rights are judged only then.
The search for conflicts begins after the tablet has answered its first query, so it costs CPU and no time.

At `c5757dc3`, two million rows over loopback took a tablet on two cores 11.7 and 12.9 s: 4.6 to receive, 4.6 to merge and 2.3 to write files in the faster run. That is 9 µs of CPU a row, so the target would need a third less even with no core idle.
Sorting and spilling are a fifth, and no other part is as large. Receiving is one thread's work, and by reasoning a second one for its sorting would save 2 s of 23.
