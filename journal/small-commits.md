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
