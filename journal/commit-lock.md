# What is done under the commit lock

**Problem.** A commit joined a group if it had at most 512 rows and 1 MB of new values. Neither says what it costs. Three independent model-run
tests stopped all commits for seconds with changes that passed: a flag on wide rows (BRINK-4), long texts with a GIN index (CLASH-10), and one row with
54,000 lost values (BRINK-8). A move could also find, under the lock, children that a merge had just brought (STRESS-3). Peers' merges had a guard, which counted only bytes.

## The rule

Every small change is rehearsed with no lock held, and is charged as it goes: for each stored row that it reads, each cell, each rival, each child and each derived key
(`write/budget.rs`). What the schema derives is kept, and replayed in the group. The group charges the rows and children again by the same function, since they may have
changed. A change that runs out, in either place, is thrown away unwritten and is prepared to the side. A group stops growing by the same cost, and no longer at 1,000 rows.

A commit's version names the writer of its size. So one that leaves gets a new version, and its cells are stamped only as they are joined.
A strict commit is rehearsed once more before the gate, since its version cannot change once a peer has a copy.

| option | outcome |
| --- | --- |
| Count the stored rows that the transaction saw, in `WriteSet::size` | Reasoned. It is free, and mends BRINK-4 and BRINK-8. It knows nothing of index entries or of what lands later, so it is one more estimate. |
| Charge only under the lock, with no rehearsal | Reasoned. A small commit would pay nothing. But one row's index expression can take seconds, and cannot be broken off. |
| Charge time | Reasoned. Which writer makes a commit would then depend on the machine's load, and seeded runs would not repeat. Time still decides whether a stale rehearsal is made again, which changes no result. |
| Let the medium writer place cells that have the small one's version | Reasoned. They would pass for adopted or forwarded copies. |
| **Rehearse every change, and charge in both places** | Chosen. |

`count_followers` stays, since it also tells a medium commit from a large one.

## Rows with many rivals

Leaving the lock would only have moved BRINK-8's seconds to the medium commits' turn. Rivals are sorted by column, so the questions about one column now search for it
(`Document::proven_cells_of`). A join passes over the list once, where it had moved half of it for each cell (`rivals::join_each`).

## Results

One run each, on a shared machine.

| the slowest unrelated commit, s | before | after |
| --- | --- | --- |
| A flag on 500 rows of 300 kB | 1.07, and 779 MB | 0.04, and 357 MB |
| 200 texts of 60 kB with a GIN index | 4.6 to 7.8, as reported | 0.01 |
| A move and a delete of the contested row, on the tablet; the depot | 18.4; 1.9 | 0.03; 0.03 |
| 600 rows at a time beside `VACUUM FULL` | 22.8 | Under 5, which is what the case asks |

## What is left

- A strict commit cannot leave its group. If a merge brings its rows many children or values while it waits at the gate, they are handled under the lock.
- The last round of a large change joins, under the lock, up to 64 rows that were committed in the last moment, and derives their entries. It is bounded by their count.
- A change whose rehearsal has gone stale five times is derived under the lock at the sixth.
- Heads are written under the lock, so a first copy holds it in proportion to its lanes.
