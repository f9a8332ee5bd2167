# Small commits

**Problem.** One-row inserts and TPC-B ran at 0.3 to 0.4 of PostgreSQL's speed. Since [STORE-21](bugs/store-21-power-cut-hid-a-damaged-last-record.md), each group waited for the log's fsync and then for the watermark's.

## The fsyncs

A small C program overwrote 500 bytes in each of two files on ext4, in a virtual machine. These are the medians of 2,000 rounds in µs, in two runs.

| | | |
| --- | --- | --- |
| One file | 264, 230 | The limit, and what PostgreSQL pays. |
| Two, in turn | 510, 456 | Before. |
| **Two, on two threads** | 393, 343 | Chosen. The disk's two flushes overlap only in part. |
| Both writes started by `sync_file_range`, then two fsyncs | 463, 369 | It needs no thread, but only Linux has it. |
| The same, waiting for the first write and syncing only the second file | 283, 247 | It relies on one flush covering both files, which no file system promises. |
| One file, whose zeros were laid 512 kB at a time | 343, 311 | We had not expected that to matter. The log's zeros are now laid a page at a time. |

The level cannot go first: after a power cut it would name a write that was never acknowledged, and that would pass for damage. A copy of the write can, since a start simply applies it (`rocks/write_copies.rs`).

- One slot for the copy is not enough. While the next copy tears, the last write has no witness.
- One checksum for the copy is not enough, since a damaged copy would pass for a torn one. Each sector has its own, and blank ones too.
- A write that the log refuses must have its copy taken back, or `53100` would be a lie. The first version raised the level as it did so. That took in the edit of a failed ingestion, and `failed_fsync_of_ingest_wrecks_database` caught it.

**Not built: a ring of such copies as the only file that is synced,** with the log synced when the ring wraps. That is one fsync, so 110 µs less for each group. But the log could then have holes after a power cut,
and about ten tests of damage, which spoil a killed node's log and expect a salvage, would have to be replaced.

Running those tests showed an older race. A compaction that ended after the last write was in no spare list, so damage to its edit listed a loss that was none. Delaying compactions' edits by 100 ms made the old code fail in two runs of four.
The store now takes such an edit in as it closes.

## What each change gained

**The target of 0.8 is missed with many clients.** All of this ran on three cores of a machine with a load of 100 to 160, where each thread that wakes waits for a core. These are transactions a second by pgbench, prepared, in three turns of one second.

| | before | with the copy, and zeros laid by the page | PostgreSQL 15 |
| --- | --- | --- | --- |
| inserts, 1 client | 428, 194, 105 | 1,168, 1,157, 1,167 | 286, 243, 254 |
| inserts, 32 | 1,778, 1,685, 1,629 | 3,103, 2,902, 2,687 | 7,875, 7,321, 8,232 |
| TPC-B, 8 | 444, 337, 307 | 712, 715, 614 | 1,550, 1,377, 2,137 |
| TPC-B, 32 | 497, 481, 547 | 727, 881, 868 | 1,675, 2,288, 2,058 |

The first row says more of the machine than of the code. In the C program too, a lone thread's fsync took 1.5 ms on average, and two threads' 1.0.

Waking each committer through a channel of its own, in place of one condition variable, **gained nothing that we could measure**: 32 clients inserted 5,362, 5,270 and 5,506 rows a second, against 5,478, 5,399 and 4,355. Sleeping and waking fell from 21% of the profile to 12%,
and the code is no longer, so it stays. The history's three looks at the disk's room became one, which was 1% of the profile.

## What is left

With 32 clients the node uses under one core, since groups follow one another: read and derive, write and sync, insert into the memtable, and wake the next leader. In TPC-B that CPU is 30% of all, and over a third of it is the memtable's.
A group of one insert writes 18 keys, of which 7 are summaries.

**The next group is not prepared during the fsync.** Two ways were worked out, and neither was built.

- Writing it to RocksDB unsynced leaves several records in doubt at once. If the memtable is switched between two of them, a power cut can keep the later and lose the earlier, which the start takes for damage. And a full disk could no longer be answered with `53100`.
- Only reading and deriving it overlaps about 40% of the leader's CPU. It needs a snapshot that is not yet durable, with the tally, the cuts and the borders ahead of the one that readers have.

## A second round

**The target is still missed.** These are transactions a second in three turns of 2 s, on three cores of a machine with a load of 100 to 180. Each pair is one binary with a switch.

| | inserts, 32 clients | TPC-B, 8 |
| --- | --- | --- |
| Each group is led by its first sender | 3,675, 4,366, 4,112 | 834, 854, 780 |
| **One thread leads while any are waiting** | 7,310, 6,252, 8,810 | 1,173, 1,099, 841 |
| PostgreSQL 15 | 9,499, 8,474, 10,631 | 2,648, 2,419, 2,393 |
| The first two again, on tmpfs | 11,881, 9,303, 9,084; 11,298, 10,489, 10,136 | 1,747, 1,669, 2,455; 1,778, 1,765, 2,773 |

Waking the next leader had taken 0.3 to 0.5 ms of each group's 3, and it began with cold caches. Those runs had precedence over other work on their cores. In earlier ones without it,
the thread gained nothing on disk: 4,199, 3,875 and 2,965 inserts became 3,059, 2,695 and 3,017. A lone client still writes for itself.

**Preparing the next group during the WAL's fsync lost** (`c2205a1a`). A write was shown once its copy was on disk, and the WAL was synced while the next group was read and derived. But the two fsyncs then
follow each other, and each took as long as both together had. Inserts fell from 2,858, 2,931 and 3,615 to 2,460, 2,186 and 2,393. Even answering clients before the WAL's fsync only drew level.

**A busy machine flatters PostgreSQL.** Linux shares the cores among sessions, and each of PostgreSQL's processes begins one. All of Siding's threads have one share.

What is left is CPU, and it is spread thin. On tmpfs an insert takes 200 µs and a TPC-B transaction 600 to 950, where PostgreSQL and its client together take at most 100 and 300.
The leader has 30% of TPC-B's: 8% in the memtable, 5% in the fsync, and 4% in reading the stored rows.

With all of this, `writes --seconds 1 --seed 7` ran once on the busy machine, and every answer was right: 1.14 and 0.57 of PostgreSQL's speed for inserts, 0.30 and 0.64 for TPC-B, and 0.52 for COPY.
