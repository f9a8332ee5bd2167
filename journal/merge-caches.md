# A merge and the processor's caches

**Problem.** A weak tablet spends 16 to 17 µs on a row until it is visible, and the store's merge is over half of that. The aim was to halve the merge.
**It was missed: a merge takes 9 to 11% less, and a whole tablet about 5%.** Nothing that is stored or sent has changed.

## Method

On a shared virtual machine, one program took from 5.0 to 7.8 µs an item in runs that followed each other, and there were no counters of instructions.
So **all variants ran at once on the same core**, and their CPU times were compared. They then share the noise. Ratios mostly repeated to within one per cent, on two to four cores.

A small program merged seven recorded weeks into a tablet's folder, with a tablet's settings and the node's allocator. Builds were incremental. There were two sets:

| | seed | items | rows beforehand |
| --- | --- | --- | --- |
| *Sparse*: `replay --scale 0.15`, with the true ratio of changes to rows | 8 | 333,000 | 600,000 |
| *Crowded*: whole weeks at `--table-scale 0.05`, so that rows have many rivals | 701 | 2,350,000 | 200,000 and its own week |

## Had the last bug fixes made a merge dearer?

Not that we could see. Two tablets of each release shared a small `week-end`, and the pair that made the same merges took 3.5 s each. That tells differences of about 3%.
In a profile, the functions that the fixes added to a merge come to under 0.1%.

## What each change gained

| change | its own gain |
| --- | --- |
| **Short entries are kept in shorthand** (`sort/shorthand.rs`), where they were copied, or compressed with LZ4. They are **sorted by stems** (`sort/order.rs`), and written 64 kB at a time. | 2.7 to 2.9% on the sparse set, and 12 to 20 MB of the peak |
| **Sixteen rows are decoded, then joined, then written**, and writing goes by steps too. We take it that one row's code does not fit in the processor's caches, but could not count that. | 4.4% by itself, in a trial |
| A deleted row's items are found in one pass, and hashed side by side as a plain row's are. The store's check still sums them the long way. | With the last, 6.3% on the sparse set |
| **The allocator writes a block's zeros.** For 14 kB or more, jemalloc gave the pages back to the kernel, and each was faulted in again. Every block that was decompressed could do that. | 82,000 page faults to 62,000, and no time on this machine |
| All of them, four weeks at a time | Sparse: 7.93 to 7.24 µs. Crowded: 7.40 to 6.56. |
| The same with a depot's memory and eight threads | Sparse: 7.26 to 6.79 µs, and 223 to 180 MB |

In `week-end --stall --weak --regions 1 --table-scale 0.05 --seed 11`, old and new tablets ran in pairs on the same two cores. The first tablet also commits, so its pair is left out.
Eight tablets and the depot had only four cores, so the times until visible say nothing. Every row was right in the second run, and the first was not checked.
That build still had the changes in the last line of [what lost](#what-lost), and lacked the last ones to the sort.

| CPU until visible, s | old | new | page faults, thousands |
| --- | --- | --- | --- |
| First run | 48.0, 47.8, 45.1 | 45.8, 43.5, 44.9 | 187 to 209; 134 to 138 |
| Second run | 41.8, 44.0, 41.6 | 40.3, 40.6, 40.1 | 171 to 185; 119 to 134 |

## What it costs

Small commits, a load of 400,000 rows with UUID keys and an update of them all took the same CPU to within 2%. **Building two indexes on long text took 6 to 8% more.**
Stems gain nothing when all keys have one, and thousands of ties were fetched into the cache twice. That was mended in part, and timed only in a loop of the sorter's own:

| ns for each entry, to sort, spill and read back | a merge's mixture | integers | five values | one long prefix | long text |
| --- | --- | --- | --- | --- | --- |
| Before | 214 | 205 | 179 | 458 | 531 |
| **Stems and shorthand, as they are now** | 193 | 189 | 215 | 485 | 571 |
| The same with a stable sort | 201 | 207 | 196 | 495 | 565 |
| The old sort with shorthand | 207 | 218 | 184 | 451 | 505 |

## What lost

| option | result |
| --- | --- |
| 4, 8 or 48 rows at a time | 1.7%, 0.4% and 3.4% dearer than 16 |
| Finding all differences first, and keeping cells in a step of its own | 1.7% dearer |
| RocksDB's files without compression, with LZ4 at an acceleration of 8, or with blocks of 16 kB | Under 1% each. LZ4 is 3.5% of the profile, but the kernel takes nearly as much for the bytes that it saves. |
| Scratch files without LZ4 | 0.6%, for 13% more bytes written |
| Segments without LZ4 | 2.6%, for 14% more bytes written and a larger folder |
| Sort buffers of a quarter of the size | 1% dearer on a tablet, and no different on a depot |
| Memory enough never to spill | 5%, for 320 MB. With 40 MB more it is 2%. |
| A quarter as many ranges for each thread | Nothing |
| Huge pages for all of the heap | 2% on a tablet for 20 MB, and 9% dearer with a depot's settings |
| Keeping freed memory for 30 s; larger caches for each of jemalloc's threads | Nothing |
| Decoding a value at a fixed length straight into its cell, writing an item's head in pieces, and comparing a pack's pieces by words | Nothing together. Each seemed to stall on a value that had just been written, and the stall moved to the next instruction. |

## What stands in the way

These are shares of the crowded set's merge, after the changes:

| stage | % |
| --- | --- |
| Index entries, notes, flaws and lost updates | 15 |
| RocksDB's writer, with its LZ4 and the kernel | 13 |
| Decoding, joining, encoding and freeing documents | 16 |
| Sorting the keys, spilling them and merging the runs | 17 |
| Comparing, hashing and summing items, and kept cells | 13 |
| Filling and writing segments | 7 |
| Looking the old rows up | 7 |
| Reading the staged changes | 4 |

No function but `memmove` has 4%, and each trial above that took a stage away gained no more than its share. Half would take rows that are never made into documents, and index entries
and items that never go through RocksDB. [The study](segments.md) reached 4.5 µs with both, in another format.

Not tried: a copy of BLAKE3's compression function for sixteen last blocks at once, which the profile puts at 2.5%. Nor was keeping all freed memory for as long as a resync lasts.
jemalloc gave back 270 MB during one of the crowded set's runs. That matters where page faults are dear, and would take room that a tablet with a hotspot lacks.
