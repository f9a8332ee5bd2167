# How rows lie on disk: packs

**Problem.** On a tablet's budget, scans of tables that did not fit in the cache ran at 0.14 to 0.33 of PostgreSQL's speed. Each row had a
key of its own, and its value repeated a stamp, a location and every column's id. A scan stepped RocksDB's iterator for each row, copied
the row into a page, and pushed other pages out to keep it. Every compaction paid for the same keys again.

`siding-lab scan` measures this. It runs sums, filters, searches and groupings over a tablet's twelve largest tables, one after another,
and look-ups of random rows. It does so after COPY, after enrolment, after a week of commits and after merging that week.

## The two designs

**A. Keep a key for each row, and fix what surrounds it.** Long scans read past the page cache, 128 KB at a time, and blocks are 16 KB
rather than 4.

**B. Packs.** Ids are grouped into windows of 64 consecutive counters. A window's rows are one value, column by column, with what they
share stored once. A later change is a *loose* key beside the pack and always beats it, and an empty one hides a row. Long scans read
past the page cache as in A, and decode only the columns that they want. Blocks stay at 4 KB.

A was measured as the code of B (d7798c8) with packing switched off and the larger blocks, so it has no commit of its own.

All figures are from one 8-core virtual machine, at full size for `scan` and at half size for `replay --together 8 --by-region`. Some runs
overlapped with another on other cores. Speeds are Siding's over PostgreSQL's, and ranges are over the four kinds of scan and all runs.

| | before (1 run) | A (1 run) | B (3 runs) |
| --- | --- | --- | --- |
| scans after COPY | 0.20-0.29 | 0.33-0.48 | 0.72-1.00 |
| after enrolment | 0.14-0.32 | 0.35-0.57 | 0.82-1.19 |
| after a week of commits | 0.21-0.31 | 0.31-0.48 | 0.62-0.94 |
| after merging that week | 0.17-0.33 | 0.31-0.47 | 0.63-1.09 |
| look-ups of random rows | 0.83-0.98 | 0.72-0.98 | 0.71-0.91 |
| disk after COPY, MB | 504 | 435 | 423-428 |

The target was 0.7. **The plain sum misses it after a week of changes**, in five of six measures, at 0.62 to 0.69, and so did one filter.
B's three runs were of three builds, as its rules for repacking changed. Its look-ups were no faster than before, and may be a few per cent slower.

`replay` compares B with the same code with packing switched off and blocks of 4 KB. There was one run each, but four of
the depot with packs, as the rules for repacking changed:

| | no packs | packs |
| --- | --- | --- |
| tablet: CPU until quiet, s | 14.5 | 12.4 |
| tablet: disk afterwards, MB | 371 | 337 |
| depot: CPU until quiet, without repacking, s | 135 | 118-137 |
| depot: CPU for repacking and its compaction, s | 0 | 38 at first, 15 now |
| depot: disk afterwards, MB | 4,158 | 3,671-3,708 |

**So a depot's week is dearer with packs**, at 152 s against 135 in the run with the present rules. `local` had a geometric mean of 1.72 with
packs and 1.68 without, in one short run each. pgbench was no slower. COPY was 4% slower and an inspection's readings 11%, and four reports were 13 to 17% slower
while two others were faster. Runs differ by about that much.

**Choice: B.** A doubles the speed of scans and goes no further, since what is left is RocksDB's work for each key. B costs about 1,500
lines, and three rules that a publish must keep (`packs/packer.rs`).

## How B stays exact

Everything above one edge still reads and writes `d | table | row`, and gets back the very bytes that it wrote. Packs are made where sorted
runs become files, and taken apart in the snapshot's reads. So graves, the rounds of a merge, the check, backups and collection did not
change. The salvage did, since it reads files without a snapshot.

A merge's files land on top of whatever was committed while they were made. They may delete a loose key that has since been written, or
replace a pack. Three ways out were considered, and only the last was built:

| | why not |
| --- | --- |
| Patch packs with RocksDB's merge operator. | Every read of a changed window would redo the merge, and a commit would make its 63 neighbours slower to read. |
| Make the window again for each row that was written meanwhile. | That is 64 rows of work for one, some of it under the commit lock. |
| **Only large changes rewrite packs, and they repeat, loose, each row that was written meanwhile in a window of theirs.** | |

A medium commit packs only windows that had nothing. If it folded in a loose row that a waiting merge was deleting, the row would come
back. The tests of `store/tests/store/packs.rs` were seen to fail with each of these taken out in turn: that rule, the repeating, the
markers of later files, the page cache's notice of a new pack, and the salvage's check for a loose key.

Rows from small commits are packed by a thread, which publishes their loose keys again, unchanged, as a large change. A table is due after
one loose write for each 32 of its rows. The counts are not stored: each run starts them at an arbitrary point, which gives the same
rate on average. A window is packed once it has 8 rows, and packed anew once a quarter of them have changed or half are gone.

## What went wrong

- *We expected repacking after a week's merges to be nearly free*, since the merges had already packed what they could. It cost a depot
  38 s of CPU, beside 126 s for all else, and made B dearer than no packs at all. Counting a merge's loose keys for less did not help. The threads' times
  showed 2.5 s of packing, and compaction for the rest. A step's files are mostly deletions, which is probably what makes RocksDB compact early. So a
  step now writes only if it folds one key for each 64 rows that it has looked at. That left 15 s. Counting a merge's keys for a
  quarter as much again left 19 s, and was dropped. It seems that one step which writes is enough to have a whole tier compacted.
  At full size it cost far more, so a large merge now makes no table due at all ([week-end.md](week-end.md#then-rows-were-packed)).
  The figures of `scan` and `replay` on this page are from before that change.
- A test spoilt the byte 15% of the way through a file in order to damage a row. Rows now end before that.

## What it costs, and what is left

- A loose row costs a scan several times what a packed one does, and a window keeps up to 15 of them. So scans slow down as scattered
  updates add up, as the week shows. Years of them were not measured. Folding sooner, but only in tables that are scanned, is the next
  thing to try.
- The first scan after a start or a merge takes up to twice as long as later ones.
- A look-up that misses the page cache asks RocksDB twice, and reads a whole pack.
- One damaged block now holds 64 rows or more.
- Rows of over 512 bytes, rows that have moved between scopes and catalog rows stay loose.
- The bytes of a deleted or overwritten row stay in its pack until that is made anew.
- The size of a window was chosen by reasoning about look-ups, and no other was measured.
