# First copies, and a merge's fsyncs

The runs are of incremental builds, on four cores of a busy virtual machine, with folders in memory. Every row was checked in each, unless it says otherwise.

## A head start for a first copy

**Problem.** `enrol` took 17 to 19 s on two cores, against a target of 9, and its link needs 7.7. Segments had gained it little. The depot held one region of 4M rows.

| the tablet's CPU, s | | |
| --- | --- | --- |
| receiving, on one core | 8.5 | 5.0 to decode, and 2.4 to encode, sort and spill |
| merging, on two | 11.8 | 8.1 for items, sums and index entries, and 1.9 for the layer |
| writing RocksDB's files, on two | 4.3 | |

So even with no core idle it would take 12 s, and one stood idle for half of the time. Look-ups in the empty store cost only 0.3 s, and the search for conflicts begins after the first query.

| option | verdict |
| --- | --- |
| Merge each part as it comes, and show nothing until the end | Reasoned. Items come by writer, so an update can come before its insert, and would be taken for a late write to a collected row. |
| Send a first copy in the order of its rows | Reasoned. It needs a second kind of batch, with its own resuming. |
| Write a layer and files for each wave of plain inserts, and merge the rest at the end | Reasoned. Only the last wave is left at the end. But dozens of layers and files must then be rewritten, and every later row be looked for in them. |
| **Derive the keys of each plain insert as it comes, and have the merge write the difference** | Chosen (`write/head_start.rs`). The merge still joins every row, so the rows cannot differ, and it can ignore the whole. |

| `enrol`, alternating | before | after |
| --- | --- | --- |
| seconds | 17.2, 19.3, 19.0, 19.6 | 14.1, 16.4, 17.0, 15.5 |
| the tablet's CPU, s | 24.5, 27.7, 28.3, 28.7 | 25.8, 30.1, 30.0, 27.7 |

**The target is missed.** Both cores are now busy throughout, so only less CPU can gain more. The merge after the last byte fell from 8.4 s to 3.7 in the first pair.

It costs one more decoding of each row, and so gains nothing on a tablet whose cores are all busy. It leaves out the global scope, since the schema is not whole until that has come.

## Live sets

A merge that brought any live set sent every row the long way. That is each first copy in a fleet that has ever collected a row, and no benchmark's. A plain row whose root the sender still has now takes the short way.

## The fsyncs under the commit lock

**Problem.** With 30 ms for each fsync, a merge held small commits for 15 of them. **The target of 160 ms is missed, and cannot be met while a merge ends with an ingestion.**

| under the lock | before | after | |
| --- | --- | --- | --- |
| The last file | 1 | 0 | It is written during the flush. |
| The flush | 3 | 3 | |
| The list of files, before the watermark says that an ingestion has begun | 1 | 0 | The watermark goes only as far as the flush's edit, which RocksDB has synced. |
| RocksDB reserves numbers, syncs its folder and writes its edit | 3 | 3 | |
| It syncs each file again | 3 or 4 | 2 | A small round of catching up is left for the last file. |
| The list, its spare and the watermark | 3 | 1 | The same rule, and the other two are synced at once. |

A commit that waits for all of that then makes two fsyncs of its own, since the log is new.

In `return --scale 0.25 --weak --fsync-ms 30`, side by side, the slowest commit took 505 ms before and 314 after. In one pair of full-size runs under `strace`, the lock was held for 480 ms before, and for 364 with all but the third change. The second run was stopped before its checks.

| what lost | why |
| --- | --- |
| Flush again, outside the lock, if just one commit came during the flush | Run. With a commit every 200 ms, all three tries met one: a flush takes 100 ms, and the commit after it as long. |
| Let commits pass the ingestion if their rows differ | Reasoned. RocksDB itself stops writers for a flush and an edit, so the commit would still wait for six. |
| Answer a commit once it is on disk, and show it after the merge | Reasoned. The client's next statement would wait instead. |

With index entries and items in segments too, a merge would end with one write to the log.

## Large updates and deletes

**Problem.** A statement that locks a row reads it again. Each such read asked RocksDB for a loose key, and then fetched and checked the row's whole group of 64. That was 1.8 of the 6.3 s of CPU in deleting half of 500,000 rows.

A transaction now keeps the last group, and one seek tells how far there is no loose key (`read/finder.rs`). That read fell from 7 µs to 0.4 in the profile of an update. In one pair of runs the delete took 2.3 s against 4.1,
and the update 4.5 against 4.7, while statements that it does not touch differed by a third. The rest of these profiles is flat. `TRUNCATE` still takes 8 µs a row, since it writes each a tombstone and an entry in the history.

## Looked at, and left

- **One tablet's return.** `week-end --tablets 1 --table-scale 0.1` took 7.7 s on four cores, and 8.0 and 8.3 with two for each node, against a link floor of 6.0. Nothing was changed. By reading, the waits are still those of
  [return.md](return.md): 0.4 s on average for the next probe, three round trips, slow start, and the last flight and merge. Skipping the probe when the system reports a new link would save one round trip, but not in the lab, whose links report nothing.
- **[SYNC-10](bugs/sync-10-live-sets-outgrew-a-frame.md).** A transfer resumes at a cursor, and the frames of a live set all have the same one. Counting them in the cursor changes the protocol and the staged files, so it is no small rule.
- **A first copy with updated rows was checked, and not timed.** With a third of its rows updated, and others moved and deleted, a new tablet and a new depot agreed with their source and passed `siding.check()`. The gain of the rule for live sets was not timed either.
