# Publishing without a stall

**Problem.** Ingested files overwrite whatever was committed while they were being written. In a trial before Siding existed,
850 rows lost writes that way. Merging those rows again before ingesting cured it, but the trial had no summaries, deletes,
concurrent merges or effects across rows.

**What was built** (`crates/store/src/write/merge.rs`), and how each of those was met:

- *Summaries* are added, not overwritten. A row that is merged again subtracts what its earlier file added.
- *Deletes and index entries.* A row that is merged again takes away every key of both earlier forms and writes all of the new
  one. A difference would be smaller, but there are two documents to take it from.
- *Concurrent merges.* Large ones take turns and are merged as one when they wait together. Small ones join the group commit, and
  to a large publish they look like any other commit. So a tablet with one row does not queue behind a week.
- *A new index* is built inside the publish that brings it, for local DDL too. There is no state in which an index exists but is
  incomplete. The price: other large publishes wait while it is built. Small and medium commits, and small merges, do not (but see [schema commits](#schema-commits)).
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

## Medium commits

**Problem.** Large changes took turns, and every commit of over 512 rows or 1 MB counted as large. So a commit of 513 rows waited for a whole merge.
No benchmark showed it, since their writers committed three rows at a time.

| option | |
| --- | --- |
| Raise the limit of a group commit | Reasoned only. A group is merged and written under the commit lock, so a single row would wait for 20,000. |
| Let any two publishes run side by side, each catching up with the other | Reasoned only. The commit would have to take in a million merged rows, and perhaps a new schema. |
| Have the commit start again if a merge lands first | Reasoned only. It does the work twice, and again for each merge of a rush. |
| **A third size, which passes a merge as a group commit does** | The merge already caught up with rows that were written meanwhile. It now takes the medium commits' turn for its last steps, so that it never lands in the middle of one. |

A medium commit has up to 51,200 rows and 64 MB, counting the children that it moves, and a writer of its own. It goes through the same code as a merge,
so small commits pass it in turn. Three things had to follow:

- *Catching up* had been written for a few hundred rows: it read them one by one and held them all. It now goes in waves, with bounded memory.
- *A stream of commits could outrun it*, since a row that both have written costs more to merge again than to commit. The last round would then
  have been long, with every medium commit waiting. So while a merge catches up, they may write one row for each two that it takes in. (Small commits
  could outrun it too. [STORE-1](bugs/store-1-small-commits-outrun-a-merge.md) has the brake that replaced this one.)
- *A few rows can be a lot of work*: a 16 MB value, or a parent whose children are in the merge. So there is always one round outside the commit lock.

**Measured** with `siding-lab commit-sizes` on an otherwise idle virtual machine: a tablet on 2 cores with a 256 MB cache receives and merges
300,000 rows, and commits to other rows of that table with pauses of 100 ms. Times are whole statements, in milliseconds. Each cell has the
median of three runs and their range. "Before" is commit `0123d0b` and "after" is `98f1ea8`, which has other changes too.

| commit | idle median, before | idle median, after | slowest during the merge, before | slowest during the merge, after | single rows beside it, after: p99; slowest |
| --- | --- | --- | --- | --- | --- |
| 1 row | 1.0 (0.9-1.2) | 0.8 (0.8-1.0) | 4.8 (4.7-6.3) | 7.2 (6.6-8.1) | 5.8; 8.3 |
| 500 rows | 12 (11-16) | 13 (12-20) | 33 (30-35) | 31 (27-35) | 18; 24 |
| 513 rows | 11 (10-13) | 11 (11-14) | 1,295 (1,039-1,543) | 39 (35-51) | 14; 23 |
| 2,000 rows | 47 (45-48) | 48 (45-48) | 1,308 (1,285-1,313) | 87 (82-128) | 19; 23 |
| 5,000 rows | 136 (115-152) | 117 (112-152) | 1,756 (1,070-1,904) | 308 (282-446) | 14; 27 |
| 20,000 rows | 419 (398-423) | 422 (410-430) | 1,869 (1,844-2,290) | 778 (605-829) | 12; 35 |
| 60,000 rows, which is too many | 950 (902-964) | 960 (902-1,075) | 2,112 (1,779-2,172) | 2,024 (1,847-2,113) | 9.3; 17 |
| 1 MB | 17 (17-19) | 17 (14-19) | 1,193 (1,164-1,362) | 50 (35-62) | 13; 23 |
| 2 MB | 26 (23-26) | 30 (22-33) | 1,109 (1,094-1,193) | 59 (57-84) | 20; 25 |
| 16 MB | 205 (198-227) | 429 (232-496) | 1,298 (1,276-1,624) | 814 (447-951) | 20; 33 |

Up to 20,000 rows and 16 MB, 26 of the 27 slowest times are within twice that run's idle time plus 100 ms. The other is 446 ms for 5,000 rows,
against 404. The tablet showed the merged rows after 1.6-3.2 s, and before after 1.5-2.6 s. Single rows pay a little, since commits are now
ingested during the merge: their p99 was at most 23 ms, and before at most 20, and the slowest took 43 ms, and before 31.

The idle time of 16 MB doubled in two of the three runs, and we have not found why. It did not recur in five more runs at `8c1060a`
with only three sizes, where the idle medians were 206-240 ms, and 182-251 before. The slowest commits during the merge then took 262-332 ms for 5,000 rows,
45-58 for 2 MB and 330-418 for 16 MB, all within the target. The merge showed up to 0.6 s later by the median, since the commits now take their share of the cores.

With `--same-rows --pause-ms 0`, in one run, the merge still ended, after 2.3-8.8 s. The slowest commits took 103 ms for 513 rows, 279 for 2,000, 379 for 5,000
and 1,035 for 20,000. Single rows then missed their target: a p99 of up to 34 ms, and 118 ms once beside commits of 16 MB.

## Schema commits

**Problem.** A change of the schema was always large, so even a `CREATE TABLE` waited for a running merge, whose index entries were derived
under the schema before it. The options were only reasoned, and nothing here was timed. The tests show by ordering that the commit ends first.

| option | |
| --- | --- |
| Let it pass if its stale tables are not the merge's, and only swap the merge's schema | Wrong in two ways. A merge also writes the children that it moves, in tables that it cannot name beforehand. And a new foreign key makes only the child stale, so a merge that had already prepared the delete of a parent would leave no note, and the orphan would never be listed. |
| Have the merge start again | It does all of its work twice, and a run of migrations could keep it from ending. |
| A writer of its own for schema commits | One more head for each node and start, for something rare. |
| **Let it pass as a medium commit, and have the merge stage the affected tables anew** | Catching up already took away all keys of a row's two earlier forms. It only had to take those of one form under the schema that it was staged with. |

When a merge finds a new schema, it applies its own schema changes to that. It then stages anew every row, stored or staged, of each table for which the stored
schema has changed, or the one that it will install has, or the two now differ. That notes those rows again, as if the commit had come after the merge.
This is right whichever tables they are. A commit that would make one of the merge's own tables stale still waits, but only to spare the merge that work. It is
judged when the commit is given its version, so a merge that begins just after that may have the work after all. The merge's rounds are bounded, and it holds the medium
turn for the last, so it always ends.

The size has to be chosen that early because a cell's author must be the writer that places it. A schema commit is medium only while a merge is under way:
otherwise it would hold up other medium commits for nothing while it builds an index, and work out the new schema once more.

## Slow small merges

**Problem.** A merge of up to 512 rows joined the group commit, and so computed its index entries under the commit lock. One whose row took
many children to another scope moved them there too.

| option | |
| --- | --- |
| Send all merges the large way | Reasoned only. A tablet's one row would queue behind another's week. |
| Send them the medium way | Reasoned only. It moves the wait to medium commits, and costs every small merge an fsync of its own. |
| Give up on the group after a time, and go the large way | Reasoned only. One row's expression cannot be interrupted. A busy machine would send cheap merges behind large ones, and a seed would no longer replay the simulation. |
| **Rehearse the merge with no lock, and replay what it derived** | What is derived is a function of the schema and two documents. It is replayed only if those are the same, so it cannot be wrong. |

The rehearsal also finds out how much the merge touches. Over 4 MB of stored rows or 1,024 children, it goes the large way. If a commit has changed
the schema meanwhile, or rows that took over 5 ms to derive, the group leaves the merge out and it is rehearsed again. The sixth time it is let in, or a
row that is written without end would stop sync. A large merge's last round makes the same choice.

**Measured** on two real nodes on a very busy machine, three runs each. One merged 500 rows under an index on `md5(repeat(n::text, 1000000))`, while
pgbench inserted into another table.

| | the merge | the slowest commit |
| --- | --- | --- |
| before | 4.2, 4.2, 5.5 s | 4,103, 4,111, 5,295 ms |
| after | 4.3, 4.4, 4.4 s | 7, 8, 29 ms |

**The price** is that each row is joined twice. In the store alone, with one cheap index, merges of 50 rows took 15.4-16.4 µs of CPU for each row without
a rehearsal and 17.8-19.0 with one. Merges of 500 took 9.0-9.7 and 11.4-12.6. The first version also read each row twice, and took 19.7-21.3 and 12.3-14.4.
That still happens if anything is written between the rehearsal and the group. Large merges, and so a returning tablet's week, pay nothing.

## One request of a group

A read error in one request failed its whole group, as did one request that was too large for the rest of the disk. By then the request may have changed
rows and taken positions that the group shares. Undoing that would need a log of changes for a case that almost never comes. Nothing has been written at
that point, so the group is instead tried again, one request at a time. The price is that each change is copied into the group rather than moved.
