# No excuses for a late write, and a history of what is removed

## The problem

A migration copies values and then removes the original. A tablet's write that arrives in between is in no copy, and the removal destroyed its only one.
So the node guessed which statements were copies. About half of that code then *excused* a late write: a later query, `RETURNING`, trigger or copy seemed to have
kept it. Most of the bugs from SCHEMA-130 on were wrong excuses. Five stayed open (SCHEMA-1, 28, 50, 204 and 264), since two histories that need opposite
answers send the node the same statements. DEFAULT-5 was a sixth.

## Rule A: no excuses

A write that arrived after the first read or copy is listed when it is removed. A new trigger counts as a copy.

| option | result |
| --- | --- |
| Better excuses | Tried for SCHEMA-264: binding a wide query went from 0.01 to 1.5 s, and `abs(mm - 1)` still passed for `abs(mm % 2)`. |
| Delete the noticing too, and mark a table at each new column or each large commit that reads it | In prototypes each changed about 50 cases, a dozen or more by no longer listing a write. |
| **Delete only the excuses** | SCHEMA-204 and 264 pass with their old expectations. 32 other cases and one transcript changed, all by listing more. |

The steps that used to be excused are still in the cases, and must now be listed. `record.py` allows the extra entries, so it is weaker at finding an entry that should not be there.

A copy's record keeps its bytes. Its three dead fields are one `reserved` field, because other depots hold the records in rows, which no upgrade rewrites.

**A wrong guess:** that listing more could not lose anything. Two of the first 12 random migrations brought a deleted row back. A drop left a late insert alive in the old
table, as if no copy could have it. Now a second copy could, and the author's delete then took the entry away. A drop now deletes such a row too, leaving its values, so that
the delete is listed. Migrations by trigger found [one more loss](bugs/default-5-migration-by-trigger.md).

## Rule B: a node keeps what its own commits destroy

The layout has changed since, and depots keep more: see [the history of merges](history-of-merges.md).

This needs no guess, so it covers the copies that the node cannot notice. It does not list them: SCHEMA-1, 28 and 50 remain as limits.

**Where to take the old values.** In the store, from the row before and after the commit is merged into it. Each kind of statement is then covered by construction, and nothing is read twice.
A large commit records only its first pass. What is merged into a row after that, the commit never saw, and that is an ordinary concurrent write.

**The layout** is in `store/src/history.rs`. These were reasoned, and only the last was built:

| option | why not |
| --- | --- |
| A key for each entry, by row | A depot that keeps all it applies would add a scattered key for each merged row, and another for the order. |
| Pages in the order of applying, and nothing else | One row's history takes a scan. A large commit does not know its place in the order until its files are written. |
| **Pages under a step's number, an index by windows of 1,024 rows, and a log of steps** | |

An entry names its own transaction and node, and has room for inserts and for writes that lost, so a merge's entries need no new format. A step has its run and position, for a feed, and says whether it is whole.

**When there is no room.** Refusing the commit would lose nothing, but a delete is how a full tablet is freed, and a table larger than the limit could never be dropped. So it commits, with a warning.
The limit is a share of the disk's size and not of its free room. Otherwise another program that filled the disk for a minute would wipe the history, and free nothing until the next compaction.

**Compaction's room.** That limit did not keep a tight disk from filling, and two cases of [STORE-2](bugs/store-2-compaction-on-a-tight-disk.md) failed. In one, a twentieth of the disk is half of what is free.
In the other it is 6 MB, and the history cost four times that, presumably since trimmed pages stay until compaction gets to them. These are the least MB that were seen free, on busy cores:

| | a disk of twice the folder | a disk that is outgrown |
| --- | --- | --- |
| Only that limit | 12 | 1, and updates failed |
| `--history-days 0` | 36 | 16 |
| **While under 1.5 times the database is free, all steps together get a 64th of the free room** | 29, 30 | 15, 15 |

Trimming earns none of that share back. Keeping nothing there was not built: a large disk would have no history with hundreds of GB free. The options of RocksDB that had changed at the same time were a wrong guess.

**Cost.** One node on three cores of a busy machine, in tmpfs, with an incremental build, so only the ratios mean anything. The table has 300,000 rows of four columns. These are seconds of the node's CPU, from alternate runs.

| | `--history-days 0` | 30 |
| --- | --- | --- |
| 5,000 updates of one row | 3.01, 2.91, 2.69 | 3.09, 3.00, 3.29 |
| An update of all rows | 6.34, 6.23, 7.91 | 6.28, 8.10, 6.31 |
| A delete of all rows | 7.10, 7.39, 7.55 | 7.55, 7.29, 7.53 |

Among those 605,000 entries, one row's three took 3 to 10 ms, and a scan of all with their `jsonb` 3 s.

An entry first took its scope from the row's location. A row that left a tablet between a statement and its commit so had an entry that nobody was shown. It now counts as in the scope that it left.

## What is left

- The history is on one disk, and in that node's backups.
- A tablet that deletes a row keeps its attachment only if it has the bytes. The depots free them, since a merge leaves no history.
- A strict commit that is settled after being in doubt is a merge too.
- Expiry trusts the clock, and goes in order. A node cannot tell a clock that has jumped ahead from having been switched off.

## What was run

At 8f7f34e0, `siding-lab migrations` passed the seeds 810000 to 810499: 7,601 steps, 28,838 writes kept and 7,987 values listed. Two of its eight kinds of live migration are by trigger.
