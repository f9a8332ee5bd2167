# Compaction on a cramped disk, with no restart

## The problem

RocksDB merges whole tiers, which takes room for a copy of its tables. On a tight disk a node compacted by levels instead, and RocksDB changes its style only when it is opened. So a node restarted itself
([LEFT-18](bugs/left-18-large-merges-restart-a-depot.md)). That ended three of four full-size runs, with a database of 8 GB on a disk of 24. A depot that started with under three times its database went by levels
from the first, and one such spent over a quarter of its CPU compacting during a rush.

The test for a tight disk was also older than segments. It asked for room to copy the whole of `rows/`, where compaction copies only the tables, which are often a third of it.

## Options

| option | verdict |
| --- | --- |
| Count only the tables, and keep the restart | By reasoning it spares most nodes, but not one whose indexes are most of its folder. |
| Levels always | Measured earlier: a load took [491 s against 250 to 357](storage-engine.md). |
| Levels always, with their sizes changed at run time so that level 0 stands in for tiers | Reasoned. Every roomy node would get a new and untimed way of compacting. |
| RocksDB's `incremental` tiers | Read in its source. It cannot divide level 0, and falls back to merging everything whenever a step looks dear. |
| `CompactRange` on a part of the keys | With tiers it ignores the range. |
| End deferral when room is short | Tried twice before, with no effect on the restart. |
| **Tiers always, and our own steps by `CompactFiles` while the disk is cramped** | Chosen. A roomy node compacts as it did. |

The Rust binding lacks `CompactFiles`, which had ruled it out. But the C interface has it, and the binding gives out its pointer. That takes one `unsafe` block.

## The rule

A disk is cramped while less is free than one and a half times the tables. RocksDB's own compaction is then off, and the packing thread takes steps that each fit in half of what is free (`rocks/compaction_steps.rs`):

1. **Gather** the oldest files of level 0, and small levels beneath them, into a level of pieces.
2. **Push down** the pieces that cost least for their weight, while the upper tiers weigh more than a quarter of what is free.
3. **Cut up** a piece that lies over more than fits. A commit's file spans the rows and the indexes, and no setting of levels had bounded that.

If no step fits in half, one may take seven eighths ([CRAMP-1](bugs/CRAMP-1-one-large-file-stops-compaction-in-steps.md)). Once the upper tiers weigh half of what is free, a large change takes steps itself before it adds files, for up to 5 s. Small commits never do.
The restart, the levelled style, the wait for RocksDB's retry and the count of scratch files are deleted.

## What it gained

| case, one run each | before | after |
| --- | --- | --- |
| 30 merges of every row, on four times the folder | restarted after five to seven | no restart |
| The disk shrinks until 0.8 times the folder is free, then 300 updates | restarted | no restart, and no update refused |
| A disk of 1.4 times the folder | sticks | sticks |

**A wrong guess.** We expected bounded steps to end [STORE-2](bugs/store-2-compaction-on-a-tight-disk.md) too. On its disk of 41 MB the segments grew from 11 MB to 15 and the tables from 17 to 24, until 1 MB was free and neither a
step nor a rewrite fitted. Smaller files and longer help by commits did not change that. Commits would have to leave room for both, and so be refused sooner.

## Cost

`VACUUM FULL` and the weekly rewrite need room for a copy of the tables on every disk. By levels a quarter of that was enough.
A large commit on a cramped disk can wait for 5 s and a step, where it had waited for up to 6.5 s only after a failure. Merges on a cramped disk were not timed against levels.

A small `week-end` (400,000 rows, three tablets) on a roomy disk cost the depot 1.04 s of CPU until quiet, and 1.03 before, in one run each. With six tablets, `week-end` and `failover --week` passed with each depot on a tmpfs
of four times its folder. `replay` was not run.
