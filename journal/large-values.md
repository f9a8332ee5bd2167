# Large values on one node

[Moving large values](moving-large-values.md) has the other half.

## The problem

A value was a cell, and a row was one RocksDB value. So `UPDATE photos SET seen = 3` on 240 rows of 5 MB read, copied, hashed and rewrote
1.2 GB, and a list of captions read as much.

Three runs of each, with `--cache-mb 256`, on 32 cores at a load of about 70. CPU is the node's.

| 240 rows of 5 MB | in the row (94e6311) | apart |
| --- | --- | --- |
| COPY, eight rows to a transaction | 13.1-14.8 s; 15.3-16.8 s of CPU | 4.7-6.1 s; 1.9-2.1 s of CPU |
| List the captions | 447-538 ms | 1-2 ms |
| `UPDATE photos SET seen = 3` | 9.8-10.3 s | 4-33 ms |
| Most memory until then | 4.3-5.6 GB | 66-70 MB |
| Read every value | 554-612 ms | 457-554 ms |
| `pg_dump` | 6.1-6.5 s | 6.3-6.6 s, and 100-105 MB at most |

## What a cell holds

The cell holds 38 bytes: a tag, the length, the BLAKE3 hash and the value's own tag. They are in the value's bytes, and not a field of `Cell`,
so records, chunks, fingerprints and signatures did not change, and a row without large values pays only a look at each cell's length.

A blob is named by its row as well as its hash. We only reasoned about sharing equal values between rows. It needs counts of references that merges
keep right, and it lets a tablet get any value whose hash it knows by writing a row that refers to it. Photographs are seldom equal anyway.

Whether a value is an attachment is in the cell, and not looked up in the schema. A batch can bring the schema along with its rows, and what must
come before it is applied should not depend on that. The price is that `set_attachment` rewrites the references that exist, as conversions.

## Plain files, or RocksDB's blob files

Commit f65572c has the program that compared them. Random bytes, three runs each, at a load of 70-125 on ext4. Files are hashed and RocksDB's values are not,
which favours RocksDB. A file's commit then synced two directories more than it does now.

| | plain files | RocksDB's blob files |
| --- | --- | --- |
| 100 of 5 MB, a commit each: CPU; written; memory | 0.8-1.0 s; 502 MB; 20 MB | 1.8-1.9 s; 1,000 MB; 161-166 MB |
| The same in one commit | 0.6-0.8 s; 502 MB; 20 MB | 2.6-2.9 s; 1,000 MB; 995 MB |
| A slice of 64 KiB from each: read | 7 MB | 500 MB |
| Freeing every other one: CPU; written | 0.02 s; nothing | 0.9-1.2 s; 250 MB |
| 1,000 of 200 kB, a commit each: time; CPU | 4.9-8.2 s; 0.9-1.1 s | 1.9-2.6 s; 0.8 s |
| 5,000 of 40 kB, a commit each: time; CPU | 10.6-16.2 s; 4.1-4.7 s | 2.6-9.7 s; 1.2-1.4 s |
| The same in one commit: CPU; memory | 1.1-1.9 s; 23 MB | 1.0-1.1 s; 407 MB |

RocksDB wins where each commit has one smallish value, because it syncs once. It writes everything twice, holds a transaction's values in memory,
reads a whole value to serve a slice, and frees space by copying what is left. Cutting values into keys of 64 KiB would mend the slices and nothing
else (reasoned). Files also outlive a damaged database, and a full disk can free one without first needing room. So files it is.

## The threshold

2,000 random values through a real node, in the row and as blobs. Milliseconds, the worst of three runs at a load of about 65.

| size | COPY, CPU | UPDATE of another column | list captions | one INSERT |
| --- | --- | --- | --- | --- |
| 4 KiB | 140 / 280 | 86 / 36 | 22 / 6 | 0.8 / 2.2 |
| 8 KiB | 230 / 320 | 157 / 25 | 62 / 6 | 1.3 / 3.8 |
| 16 KiB | 380 / 340 | 162 / 33 | 84 / 6 | 1.3 / 3.6 |
| 32 KiB | 1,140 / 670 | 362 / 45 | 99 / 10 | 1.2 / 3.0 |
| 128 KiB | 2,880 / 1,370 | 994 / 23 | 126 / 5 | 3.0 / 4.6 |

Loading breaks even at 16 KiB, and a single commit is slower at every size. Two things that this does not show argue for more: a blob is not compressed
on disk, and a batch that has one is not relayed. We took 32 KiB. An attachment column takes 1 KiB, since its owner has asked for the bytes to stay behind.

## Reading lazily

Decoding only the wanted columns is not enough. `SELECT jpeg FROM photos WHERE caption = 'x'` decodes `jpeg` before it filters, which would fetch every
attachment, and an UPDATE hands whole rows to triggers. So `Value::Large` is a value like any other, and the evaluator loads it where a function or a
comparison needs it. We rejected having the planner decide which columns are loaded, since it cannot see into a trigger.

The risk is code that meets such a value and does not expect it. Comparing, hashing and printing therefore load one as a last resort. To find what relied
on that, we built a node in which every value of three bytes or more, but for integers and UUIDs, was a blob and the last resort was a panic. It passed
all 51 SQL scripts, and 12,000 random statements agreed with PostgreSQL.

## Collection

The collector lists the files and asks each live snapshot about those that the newest does not refer to. A queue of dropped references would be
cheaper on a depot with millions, but a crash and a failed commit leave files that no queue has, so the listing is needed anyway. It is spaced to take
at most a two-hundredth of the time, or once an hour.

**A wrong guess:** we thought that a deleted row's references would go with its tombstone. A row that has moved kept its old
cells in the scope that it left, so a deleted photograph stayed on every depot for ever. A delete now erases [all such values](collection.md#rows-that-have-moved). An overwrite does not,
since a node that had missed it could show the row without the value.

## An index on a damaged value

Index entries are derived inside the write, which cannot fail. We first meant a damaged blob to count as a damaged database. But then salvage meets the
same blob and can never finish, and the row cannot even be deleted. Taking it for NULL and going on leaves wrong entries. So the write also leaves a mark,
and scans build a marked index in memory until the entries have been derived again (`tables/src/derive/unreadable.rs`).

## An index that races with `set_attachment`

A merge must derive the same on every node, so it takes such a column's attachments for NULL. At first queries did too, which was a wrong answer, and `siding.dismiss`
would have made that NULL permanent. Now only merges do. A query reads the bytes, and builds the index in memory as it does a marked one. Leaving the index out of the
table would be quicker (reasoned), but a unique one would silently stop being enforced, and nobody could drop it by name.

## Backups

Only reasoned:

| | |
| --- | --- |
| A backup that refers to the one before | Deleting an old backup spoils the new ones. |
| One directory for all backups | Nobody knows when a value may go, so it needs a command of its own. |
| A directory for each, with hard links to its neighbours | Each stands alone, and `rm` frees what it alone had. Chosen. |

An earlier copy is read and hashed before it is linked. That costs a read of everything, but otherwise one bad sector would pass into every later backup.
