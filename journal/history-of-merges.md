# A history of all that a depot applies, undo, and the feed

## The problem

One tablet's `DELETE` without `WHERE` removed 50,500 rows everywhere, and a restore lost the work since. Nobody could ask who wrote a row, and a warehouse that followed `updated_at` got none of 1,000 late rows.
[The history](history.md) had only a node's own commits. A depot's merge is the main job, and its CPU is the bottleneck, so recording it had to cost next to nothing.

## What a merge writes

These were reasoned, and only the chosen ones were built.

| option | |
| --- | --- |
| Use the cells that [steps](steps.md) keep | They lie under their dots, so nothing leads from a row to them. They are forgotten at a repair or a change of scopes, hold no large value, and have no inserts. The two share only their place in `Rewriter::row`. |
| Keep a batch as it came | It has no old values, which are what undo needs. |
| The earlier layout: a page and an index key for each window of 1,024 rows | A step of a few thousand scattered updates has about one row to a window, so two keys for each row. |
| Coarser windows for large steps | Each run of each tablet has ids of its own, so by the tenth week updates are scattered over those too. |
| **Append to pages of 16 kB, and index 1,024 pages at a time in the background** | The merge writes a key for several hundred rows. The index is a list of hashes in 256 buckets, at 5 bytes an entry, and needs no sort. |
| Inserts with their values | Half of a week's rows would be written twice, and compacted twice. |
| **Inserts by name** | Two or three bytes. A value is still in the row, or is marked as inserted in the entry that replaced it. |

The first idea for reading an insert was to roll its row back through all later entries. A gap in the history would then have shown a later value as the inserted one. With the mark, a gap leaves the column out.

**One place records.** The recorder was called beside the first pass of a commit. It is now in `Rewriter::row`, so children that follow a move, live sets and the node's own upkeep are seen too, and the feed can miss none.
A row that a large change prepares again is recorded again, with a key that voids its earlier entries. A group commit is one step, and cells say whose they are.

**What a cell cannot say.** An erasure or a conversion keeps the version of the write that it is about. On other nodes than its author, the entries of a `DROP` so have no id. The time in the author's head would usually
have been right, and sometimes have named a later transaction, so NULL is shown.

## Undo

It is ordinary writes, under the right to change the schema, so that two depots cannot both do it. Its record is in the depots' scope and not the global one: a stolen tablet could otherwise write one for its own delete.

"Nothing has changed since" goes by the cell's version, since an equal value may be somebody's own decision. Going by versions alone would have made it impossible to undo two updates of one column in turn. So a value that an undo has written is compared by value.

Two nodes can delete one row, and each depot has the values under whichever came first. Undoing each on its own depot would have brought the row back twice. The later delete now leaves an entry too, and owns the row.
That was not enough: if it arrived only after the earlier one had been undone, and was undone as well, a table with no key got two copies.

| option | |
| --- | --- |
| Ask the history whether an earlier delete of the row was undone | A depot that heard of the later delete first has no entry for the earlier, and entries expire. |
| Derive the new row's id from the old, so that two copies are one | Once that row is deleted and collected, a second undo brings it back under an id that some nodes still have as dead. |
| **A record of each row that is put back**, beside those of the transactions | It is committed with the row and travels with the right, so no order of arrival matters. It costs the depots a small row each, for good. |

Undos of different transactions now share records, so a depot's sessions take one lock for all of them. `row_comes_back_once_if_its_second_delete_arrives_during_the_undo` shows why.

## The feed and the export

A position is a step and its run. Whatever a depot does not record leaves a *gap*, which has readers copy all tables again: a first copy, a change of scopes, a lack of room, or a run with no history.
The newest expired step stays, or a depot that had been idle for 30 days would have refused a reader that had missed nothing.

The export takes only ids from the feed. `jsonb` cannot tell JSON's null from NULL, and loses an array's bounds and the text of a `json`. It empties a table with `DELETE`, since `TRUNCATE` shows older snapshots an empty one.
The catalogs are in no snapshot, so it reads them before and after each round, and starts again if they differ. Attachments are left out: one photograph that its tablet had yet to send would have stopped every table.

## What went wrong

- `INSERT INTO unscoped SELECT row_data FROM siding.changes(...)` sent a scoped table's values to every tablet. A statement that names one table was taken to copy nothing.
- `_written_by` in `RETURNING` named the previous writer, since a statement's snapshot lacks its own writes.
- A row that a scope rule gives a new id was taken for an insert, and its values for their old writes made again. It was known by having its cells at one dot, which a group commit does not give it. `scripts/promises crossed --seed 2` showed it.
- Undo checked each unique key as it wrote the row, and so refused to take back a swap.
- Two cases expected a tablet's offline work to arrive merged, and got each transaction. Cutting a link for a second ends no connection.

## Cost

All on three cores of a machine with a load of about 100, in tmpfs, with an incremental build. Runs of one binary differ by 20% there.

`siding-lab replay --scale 0.04 --uploads 40 --together 4 --by-region` merges 504,170 items. It ran with and without `--no-history`, in turn:

| | none | history |
| --- | --- | --- |
| CPU to merge, s | 5.43, 4.54, 6.15 | 5.21, 5.88, 6.10 |
| CPU until quiet, s | 10.66, 8.88, 10.52 | 9.85, 10.53, 11.02 |
| What the folder of 206 MB gains | 32.7 MB | 48.6 MB |

The means differ by 4.5%, which is within the noise. In a profile, the recorder's and the indexer's own functions had 1.5% of the samples, or 0.3 µs an item. Compacting their pages comes on top.
Nothing more is sent. **On disk an item costs 32 bytes, half as much again as its row gains**, for 30 days. An update's new values and key could be found by name as an insert's are, which was not tried.

`return --scale 0.1 --table-scale 0.01` took 1.68, 1.50 and 1.60 s of both nodes' CPU with no history, and 1.76, 1.58 and 1.54 s with it, in turn. Each run sent 14.4 to 14.5 bytes a row.

In `ten_weeks_of_seven_mates`, run once each way at the same time, the depot took 26.2 s of CPU with no history and 26.9 s with it. The last five weeks took 15.9 and 16.4 s.
Both have the lost updates, whose [own cost](lost-updates.md#cost) in those weeks is far over 10%.

One node took 40M rows in 80 transactions, and then 908 updates. One row's history took 29 to 69 ms, and 125 ms for the row with 909 entries. One transaction's took 56 ms, and one row's lost updates 1 to 25 ms, in a table that had none.

## What is left

- Reading the values of all inserts searches the index once for each 65,536, which grows with the square of the history.
- A depot whose history has no room leaves a gap with each change, and an export then copies everything in each round.
- `siding.changes` makes `row_data` even if the query does not use it.
