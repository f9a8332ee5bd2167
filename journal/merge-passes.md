# Removing passes from a merge

**Problem.** At `c3224de7`, a full-size depot took 6.3 s for each crew's merge, and showed everything after 80 s where the target is 52.
About 30% of a merge was looking old rows up, twice its share at a quarter of the size. The threads that wrote one merge's files took from 0.7 to 2.0 s, so cores stood idle.
**Merging now costs a depot about 15% less. The targets of 8 µs an item in `replay`, and of 13 µs and 240 bytes on a tablet, are still missed.**

## Method and results

The recording is `replay --scale 0.25 --seed 8`. The depot merges 5.9M items with `--together 8 --by-region`, and the tablet 634,000 with `--step 55000`, which is as sparse as the large steps of `week-end`.
Each run began from a copy of one restored folder in tmpfs. Three incremental builds ran at once on six cores of a very busy machine, three times. Rows were not checked in these runs.

| | before | with the first four changes below | with all |
| --- | --- | --- | --- |
| depot: CPU to merge, s | 53.8, 54.0, 57.6 | 49.5, 47.9, 48.1 | 48.6, 44.8, 47.2 |
| depot: µs an item until quiet | 16.3, 14.7, 17.6 | 15.7, 13.4, 16.4 | 15.4, 13.3, 16.4 |
| tablet: CPU to merge, s | 7.3, 6.8, 9.1 | 9.1, 8.4, 8.6 | 6.8, 7.1, 7.4 |

A third of the depot's total is compaction. The bytes written did not change: 522 an item on the depot and 325 on the tablet.
**The tablet gained nothing that can be told from noise.** The middle build had switches for experiments in its inner loops.

## What each change gained

The changes were not timed one by one. These are their shares of the merging threads' samples, from one profile before and one after.

| change | before | after |
| --- | --- | --- |
| **A sweep.** Each thread keeps one cursor, steps through the packs, and takes only the wanted rows from them. The share is of all of RocksDB's reading. | 14% | 9% |
| **Rows that come in order are neither sorted nor copied**: the sorter's buffer becomes the run. Merging runs compares 32 bytes as numbers, and mostly with one other run. The share includes `memmove` and `memcmp`. | 22% | 20% |
| Filled positions are set 8,192 at a time. Each had missed the processor's cache twice. | 3% | 2% |
| Files are divided among the threads by the costs below. This saves no CPU, and its gain in time could not be measured on that machine. | | |
| **Items are hashed side by side.** This uses functions that BLAKE3's crate does not promise to keep, so a test compares them with the ordinary way. | 6.6% | 2.7% |
| A value for an index is decoded without passing through three nested results. | 1.9% | 1.0% |
| **A peer's plain insert is stored as it came**, and not encoded again. The share is of all work on documents. | 11.4% | 10.3% |

Writing took these nanoseconds for each byte in one run, counting an entry as 200 bytes more. Only documents had been given a greater weight, of two.

| children | items | index entries | notes | graves | documents | history |
| --- | --- | --- | --- | --- | --- | --- |
| 0.8 | 1.1 | 1.6 | 2.0 | 3.1 | about 4.4 | 4.6 |

## Why a tablet's last steps were slow

In a full-size run at `6bf0bb9b`, each of the four tablets whose logs we read let its oldest cuts expire about 46 s in. Its merges slowed at once: one took 0.44 s for 63,000 rows before, and 1.0 s for 43,000 after.
Removing the kept cells fills a memtable with deletions. RocksDB compacts such a file whatever the pace is, and takes all of level 0 along, on one of the tablet's two cores. In a test, one expiry took level 0 from six files to none.

The cuts still expire on time, but their cells now stay until the burst is over, up to the limit for cuts once more. They go at the first change after it, or within an hour.
Those tablets also counted 19 to 25 merges, where 24 set off a gathering that would have had the same effect. It now takes 32. **Neither change has been timed.**

## What lost

| option | result |
| --- | --- |
| A sweep that does not fill the block cache | 4% dearer on the depot in one profile, and no different on the tablet. Packing reads the same blocks again. |
| Sweeping over gaps of 16 packs rather than 4 | Within the noise. |
| Ending chunks between packs, so that the cursor never goes back | Nothing. We had taken most seeks for those, but they lead to the new rows of each tablet and table. |
| Writing four bytes of a varint at once | Nothing, since its callers were no longer inlined. |
| Huge pages (`thp:always`) | 44.5 s against 49.2 in one run each, but 8.1 against 6.1 to read and sort, and 290 MB more. jemalloc takes the setting before the node knows its size. |
| A path for new rows with no `Document` at all | Not built. By the profile it would save under 5% of a merge, and the hash, the history and the entries would each need a second definition. |

## What is left

A third of a tablet's merge is reading old rows, by sweep or by look-up. A step wants a row or two from each pack, and each pack costs a read and a decompression.
At full size a step of 257,000 rows took 1.9 s, and one of 43,000 took 0.6 to 1.0. Only larger merges cure that, and a tablet does not know whether more is coming.
The depot's profile is flat: apart from compression and `memmove`, at 7% each, no function has more than 3%.
