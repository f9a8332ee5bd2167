# A merge and the processor's caches

**Problem.** A weak tablet spends 16 to 17 µs on a row until it is visible, and the store's merge is over half of that. The aim was to halve the merge.
**It was missed: a merge takes about a tenth less.**

## Method

On a shared virtual machine one program took from 5.0 to 7.8 µs a row in runs that followed each other, and it has no counters of instructions.
So **all variants ran at the same time on the same core**, and their CPU times were compared. They then share the noise, and ratios repeat to about half a per cent.

A small program merged seven recorded weeks into a tablet's folder, with a tablet's settings and allocator. Builds were incremental.

| change | its own gain |
| --- | --- |
| Sorting by stems, and shorthand in place of LZ4 for short entries | 3%, and 12 to 20 MB of the peak |
| Each step for sixteen rows at a time; a deleted row's items hashed side by side | 6% |
| Writing a block's zeros, where jemalloc gave its pages back | A quarter of the page faults, and no time here |
