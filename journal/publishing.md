# Publishing without a stall

**Problem.** Ingested files overwrite whatever was committed while they were being written. In a trial before Siding existed,
850 rows lost writes that way. Merging those rows again before ingesting cured it, but the trial had no summaries, deletes,
concurrent merges or effects across rows.

**What was built** (`crates/store/src/publish.rs`), and how each of those was met:

- *Summaries* are added, not overwritten. A row that is merged again subtracts what its earlier file added.
- *Deletes and index entries.* A row that is merged again takes away every key of both earlier forms and writes all of the new
  one. A difference would be smaller, but there are two documents to take it from.
- *Concurrent merges.* Large ones take turns and are merged as one when they wait together. Small ones join the group commit, and
  to a large publish they look like any other commit. So a tablet with one row does not queue behind a week.
- *A new index* is built inside the publish that brings it, for local DDL too. There is no state in which an index exists but is
  incomplete. The price: other large publishes wait while it is built. Commits and small merges do not.
- *Conflicts* are not looked for during the publish at all. That would have meant two to four index probes for each inserted row,
  and tracking keys as well as rows between rounds. The publish stores notes, and the tables look into them afterwards.
- *Large local transactions* take the same path, so a COPY does not stall commits either.

With the tracking of written rows switched off, three of the tests in `crates/store/tests/store/publishing.rs` fail.

**First measurements**, of the store alone (`cargo run --release -p siding-store --example publish`): 4M rows of ten columns and
four indexes, 300,000 changed, with 50 commits a second to those rows. One run on a shared machine.

| | publish, three weeks in a row | commit p99 | commit max | a first copy of 4M rows |
| --- | --- | --- | --- | --- |
| 2 cores, 256 MB | 2.2, 2.7, 3.2 s | 5-9 ms | 10 ms | 14 s |
| 8 cores, 2 GB (2M rows) | 0.7, 0.8, 0.8 s | 7-10 ms | 25 ms | 3.9 s (2M rows) |

The profile was flat: Snappy 12% of the publishing threads' time, key comparisons 9%, nothing of ours above 4%. Compaction took
half as much CPU again. So the alternative, versions under a hidden tag and a flip, was not built.

**A huge value among many moves.** A publish that moved 30,000 children and also brought a 60 MB value never finished: each look-up
in the staged runs read the block with that value. Runs now know each block's last key, and a huge value has a block to itself. RocksDB
has the same weakness, since a seek that lands just before such a value reads it, and the cache cannot keep one that large. That made
the same publish take 88 s on a tablet. Children are now listed with one scan for thousands of parents, and the whole sync takes 3 s.

**Many large rows.** Memory was bounded by the size of the *changes*. Updating, moving and deleting 600 rows of 500 kB on a depot took a tablet with a 256 MB cache
to 1,516 MB, since a chunk's rows were all read at once, and a merge of runs held a block of each. Rows that turn out to be large are now read one by one,
and a block only when its turn comes: 397 MB. A transaction on the tablet itself still holds the rows that it writes.
