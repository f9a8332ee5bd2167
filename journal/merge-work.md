# Counting a merge's work

**Problem.** A weak tablet spent 16 µs on a row until it was visible, and needs 11 to reach its link ([where the time goes](where-the-time-goes.md)). Nearly half of that
was the merge. [The last attempt](merge-flat.md) had found no large stage, so this one counted how often each thing is done, in the hope of removing whole passes.
**The aim was half of the merge, and it was missed: the lab's rows gained a tenth of it, and a table with more rules nearly three tenths.**

## Method

`week-end --tablets 80 --regions 1 --scale 0.25 --seed 8` ran eight tablets and a depot on four cores of a busy virtual machine, with incremental builds and folders in memory.
Four tablets ran the old program and four the new, in the same run. Each is owed 525,000 rows, and the figures are µs for each of those. A stage's time is from one profile of all eight, and stages that were not touched differ by up to a tenth.

## The counts

They are from a build with counters. The times are from one without.

| on one tablet | behind, on a full link | keeping up, on a fifth of the link |
| --- | --- | --- |
| Merges | 4 | 59 |
| Rows merged | 500,000 | 561,000 |
| New rows; deletes | 262,000; 21,000 | the same |
| Updates of rows with no rival; with under 32; with more | 186,000; 24,000; 123 | 198,000; 69,000; 1,686 |
| Index entries put or deleted | 1,223,000 | 1,279,000 |
| Items; children; kept cells | 582,000; 228,000; 34,000 | 606,000; 228,000; 62,000 |
| Notes, MB | 19 | 19 |
| Look-ups of rows and graves that reach RocksDB | 57,000 | 94,000 |
| µs a row, with the old program | 15 | 25 |
| of which the merge; its look-ups | 7.2; 1.5 | 9.4; 3.3 |

- **Nothing is done twice in a merge.** A change and its old row are each decoded once. The new row is cloned, compared, derived and encoded once, and an insert is not encoded at all.
  An update hashes three items, as the fingerprint demands. The profile shows deriving in three places only because inserts, updates and deletes get there by different calls.
- **Busy rows are not the cost.** Even in 59 merges, those with 32 rivals or more are 0.3% of the rows and 3% of the old cells.
- **Inserts cost RocksDB no look-up.** The filter of loose rows answers for them.
- A tablet that is behind merges all that it has staged. Small merges are dearer by their look-ups, and happen only while there is CPU to spare.
- **One thread is no quicker than two.** Tablets held to one core took 14.6 to 19.0 µs against 15.0 to 15.6, in one run. In a profile at full size, page faults are 0.27 µs and the lab's pauses 0.38.
- **The notes were read twice.** One row that needs attention at once, such as a row that two tablets have deleted, had the merge's follow-up read all of its notes back.

## What each change gained

*Rules* is a table of 28 columns with four checks, a dropped column, an index on an expression, and two foreign keys with actions. A tablet merges twelve rounds of 10,000 inserts and as many updates.

| change | the lab's rows | rules |
| --- | --- | --- |
| **A plan for each table**, with its keys, the keys that point to it, and its changed columns found in one pass. Each delete had searched all tables for keys. | indexes and keys: 0.91 to 0.65 | 0.77 to 0.53 |
| The plan has the cell in which a child names its parent. Its id was hashed anew for each row. | none | 1.40 to 0.70 |
| **An update's flaws are judged only if it writes a column that can change them.** Every check was evaluated on the new row, and then on the old. | 0.18 to 0.12 | 1.31 to 0.43 |
| The cells of a few changed items are found by search, and those of many are counted out. Both were sorted. | 0.37 to 0.28 | 0.60 to 0.42 |
| A plain loop tells that a row has no large value. The iterator over its three lists was not inlined. | 0.14 to 0.03 | 0.28 to 0.09 |
| The cells to keep for cuts are found in one pass, where each had been sought among all. | 0.19 to 0.10 | 0.40 to 0.16 |
| A cell's tag is written at once for its hash. | 0.19 to 0.17 | 0.71 to 0.56 |
| **Urgent notes have pages of their own**, with odd numbers, so the follow-up reads no others. | 0.05 to 0.02; it was 0.32 at full size | |
| The search for conflicts starts each batch after the last. RocksDB read every cleared page again to pass it. | reading notes: 0.16 to 0.09, with the follow-up's | |
| The whole merge | 6.57 to 5.90 | 10.83 to 7.78 |

A whole tablet gained about a twentieth on the lab's rows. The odd tablets are the quicker with either program, so the two changed places. Rows were checked in the last run, and were right.

| µs a row until visible | | | | | |
| --- | --- | --- | --- | --- | --- |
| the new program ran on the tablets that are | even | odd | even | odd | even |
| old | 14.7 | 14.8 | 14.0 | 14.0 | 12.9 |
| new | 14.0 | 13.7 | 13.9 | 13.1 | 12.9 |

Until quiet, the second run took 19.9 and 18.8, and **the last 17.6 and 18.2**. With two tablets of each in one run, *rules* went from 21.8 to 18.1 µs. The [earlier table](merge-flat.md#other-data) with twelve
indexes went from 19.0 to 18.3, and until quiet from 36.1 to 36.5. All of those tablets ended with the fingerprint of their depot, which ran the old program.

The first form of the rule for flaws gave up on any table with a dropped column or a key with an action. It gained the same on the lab's rows, and nothing on *rules*.

## What lost

- **Writing any varint as one word.** It was no longer inlined, and serialising items went from 0.18 to 0.22 µs.
- **Decoding short values as whole words, straight into their cells.** In a loop of its own that saved about a fifth of a decode in one pair of runs and nothing in another. Much of a decode is the first touch of the record.
- **A flat path was not built.** Half of the lab's updates change an index or make a rival, and need their documents anyway. By the profile it would save about 1 µs, for a second definition of the join, the hash and the entries.
- **Hashing the last blocks of items side by side** would save about 0.15 µs. BLAKE3's library cannot, so it would take a copy of its compression function.
- **Items, children, hashes, notes and kept cells after the rows are visible.** No query needs them, and they are about 1.7 µs. But to make them later, both states of each row must be read again, which costs more, and sync would have to wait for them.

What is left of the lab's 5.9 µs: look-ups 1.4, deriving 1.1, sorting about 0.7, filling segments 0.7, decoding, joining and encoding 0.7, and comparing and hashing 0.7.
A depot that has a release of a roll call still reads all waiting notes after each merge with an urgent one, to find collected rows.
