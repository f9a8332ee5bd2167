# The promise checks of 0.3.0

These are the runs by which [the promises](../docs/promises.md) were judged up to 83148f51. Every seed was new but for CI's own. A failed run counts as failed, and was repeated only to find its cause.
B10, B11, D15 and D20 were found broken. `docs/promises.md` at 44c84449 has the verdict on each promise, and [promise-checks.md](promise-checks.md) the later runs.

| runs, and how many failed | c8462c57 | 74162916 | ade5d202 | 1cccc6e6 | 9063cf95 | 2cc5dc5a | the failures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `record.py`, seeds from 5001, 5101, 6001 and 6101 | 4, 0 | 9, 0 | 13, 2 | 4, 0 | 15, 2 | 6, 0 | PROM-101 in 5019, 6012 and 6015, and PROM-78 in 5026 |
| The fault run, 9 nodes, seeds from 700001 and 800001 | 3, 0 | 10, 0 | 17, 0 | 2, 0 | 18, 0 | 9, 0 | |
| The same with CI's seed | 3, 0 | 9, 0 | 17, 0 | 3, 0 | 38, 0 | 16, 0 | |
| The fault run, 20 nodes, seeds from 710001 and 810001, and 610001 twice | 1, 0 | 1, 1 | 4, 0 | 1, 0 | 7, 0 | 3, 0 | PROM-101 in 710001 |
| The random migrations, seeds from 700001 and 800001 | 75, 0 | 125, 0 | 325, 0 | 50, 0 | 425, 1 | 175, 2 | PROM-120 in 800070. PROM-121 in 800546 and 800574. |
| The simulation, in 12 kinds or more, seeds from 9700000, 9710000 and 9800000 | | 2,100, 0 | 3,600, 2 | 1,200, 1 | 5,600, 1 | 2,450, 0 | SYNC-150, which is fixed, in 9700453 of two kinds. PROM-102 in 9700497 and 9800022. |

All shared a machine whose load was 4 to 10 times its cores. The fault runs had 240 or 300 s to agree, and those that passed took 33 s at most. Two failures on commits in between were traced too: PROM-100, which was the checker's mistake, and PROM-101 again.
Earlier runs, from c1f690d1 to 75ac062b, found PROM-14, 73, 75, 76 and 78 to 85. They were 38 of `record.py`, 203 fault runs, 450 migrations and 12,800 simulations.

The check before the last fixes:

| runs, and how many failed | b263266c | e4fb2b57 | the failures |
| --- | --- | --- | --- |
| `record.py`, seeds from 7001 and 7011 | 6, 1 | 3, 2 | PROM-101 in 7012. 7003 and 7011 are explained below. |
| The fault run, 9 nodes, seeds from 910001 and 910021 | 11, 0 | 7, 0 | |
| The fault run, 20 nodes, seeds from 911001 | 3, 0 | | |
| The random migrations, seeds from 920000 and 921000 | 175, 3 | 125, 0 | PROM-121, which was the check's mistake, in 920042, 920127 and 920133 |
| The simulation, in 14 kinds or more, seeds from 42000000 and 42001000 | 1,400, 0 | 1,100, 0 | |
| `tablets_are_wiped_under_load`, seeds from 930001 | 30, 1 | | PROM-200, which is fixed, in 930019. Nothing was lost. |
| The first reviews' cases, as they were written | 205, 2 | | PHOTO-22. And a case of STORE-2 that broke down on a file which was compacted away while it counted them. |

The machine's load was about three times its cores. One more of the reviews' cases, `first_copy_outgrows_its_frame`, was stopped in its set-up after 34 minutes, and so is not checked at its real size. `live_sets_that_take_many_frames_arrive_wherever_the_link_breaks` checks the same with small frames.
Two failures show what `record.py` does not allow for. It was left as it is, so each can recur.

- In 7003 the strict node was restarted just as a peer that it needs was stopped. It answered 57P03 until that peer was back, as [strict-mode.md](../docs/strict-mode.md) has always said. All the others agreed.
- In 7011 a tablet showed an edit's receipt with the row's old value. A move to another scope had reached the writer within milliseconds of the edit, and a mate's later move brought the row back.
  Those steps give the same, on 737ac3f too, if the move comes between the statement that reads the row's scope and the `UPDATE`. With the `UPDATE` first, whether the move comes before the commit or after it, the edit is written in the old scope and the tablet shows it.
  The record tells which it was. The tablet got the *previous* edit's value only seven seconds later, when its mate lacked that edit and both of its depots had this one too. So this edit had not replaced that value in the old scope:
  it was written in the new one, which the tablet does not hold. That is B10's limit, and `record.py` had noted the wrong scope. It is not SYNC-19, whose writer knows of no move.

The last check. The node's code has not changed since 83148f51.

| runs, and how many failed | 0a56c337 | 7170d632 | 83148f51 | the failures |
| --- | --- | --- | --- | --- |
| `record.py`, seeds from 8001 | 8, 0 | 3, 0 | 18, 3 | PROM-14 in 8019, and by its signs PROM-222 in 8029. 8018 is explained below. |
| The fault run, 9 nodes, seeds from 950001 | 4, 0 | 1, 0 | 13, 2 | PROM-220 in 950006, and PROM-101 in 950007 |
| The same with only changes of scope, damage, restores, kills, partitions and full disks, seeds from 952001 | 10, 0 | 1, 0 | 4, 0 | |
| The fault run, 20 nodes, seeds from 951001 | 1, 1 | 2, 1 | 5, 0 | PROM-221 in 951003. 951001 is explained below. |
| The random migrations, seeds from 960000 | 125, 0 | 125, 0 | 375, 0 | |
| The simulation, in 15 kinds, seeds from 44000000 | 2,100, 0 | 1,200, 0 | 2,400, 0 | |
| `tablets_are_wiped_under_load`, seeds from 970001 | 16, 0 | 5, 0 | 43, 0 | |
| The first reviews' cases, as they were written, but for `first_copy_outgrows_its_frame` | | | 209, 2 | PHOTO-22, and the same case of STORE-2 as before |
| `scripts/fuzz 600`, by target | | | 18, 0 | |

The machine's load was 2 to 10 times its cores. Three fleets took over 60 s to agree. 8019 and 950007 never did, since the runs do not call `siding.release` for such waits, and their heads showed the two known causes.
951003 took about 300 s, very likely for STRESS-2, which is fixed.

- In 8018 a strict commit of 5,000 rows was answered after 5.6 s. The small ones beside it took 4.7 s, and large commits took up to 25 s on other nodes, so its writer was short of CPU. That is D36's limit.
- In 951001 an emptied tablet took no logins for over 90 s, which the run does not allow. The run itself kept the tablet's only depot down for 44 s, and a first copy then took 44 s, with 20 nodes on two shared cores.
- The case of STORE-2 asks for the size of each file while compaction deletes them, only to word a message. It broke down on that in 4 runs of 5, and passed in the other. Its form in `tests/cases` just counts them.

## Limits added since 737ac3f

These come from a comparison of the documents with those of that commit. A *cost* came with a fix, and takes away something that worked. A *remainder* is what a fix left of its bug, and an *old* limit
was always there but not stated. None of them excuses a broken promise above, and nor do the [open bugs](../README.md#known-issues).

| # | limit | kind | bug |
| --- | --- | --- | --- |
| B1 | A node runs only on x86-64 Linux, and no version opens another's data or syncs with it. An upgrade is a dump and a new fleet. | old | |
| B1, D45 | More listed differences: regular expressions that are too complex for PostgreSQL, the ends of some ranges, fields of anonymous rows, and `$0` in PL/pgSQL. | old | SQL-33, 174 |
| B1, D50 | Triggers, views, defaults, checks and other writers' functions cannot change roles, settings or the fleet (42501). Nor can a transaction after it has called such a function with a built-in one's name. | cost | SEC-3, 7 |
| B1, D48 | Only a full depot changes the schema (42501). Code that a node with scopes wrote under an earlier release fails on a depot until it is made anew there. | cost | SEC-40, 50, 61, 220 |
| B3, B11 | A backlog beyond `--staging-mb` arrives only as fast as the quota is paid off. It was refused. A tablet's backlog with over about half a million ordinary large values is refused. | remainder, cost | SYNC-15, PHOTO-23 |
| B5 | A sync's live sets must fit in memory and cross in one connection. Each collected row that had moved adds 5 bytes. The bound of 128 MB is gone. | remainder | SYNC-10 |
| B6 | A commit that writes a table of a merge may be slowed so that the merge can catch up, and any commit if that is not enough. | cost | STORE-1 |
| B6, D13 | The merge that shows a hidden scope again reads all of its rows, and DDL waits for it. With under three times the folder, large commits and DDL can wait 6.5 s after a compaction has failed. | cost | SEC-43, STORE-2 |
| B7 | A query that uses an index fails if a value of the index's key is lost. The children of such a key must be deleted before their parent. | cost | PHOTO-10, 32 |
| B9, D12 | A transaction that writes a table which a peer has redefined under it gets 40001. So does one that copies a column and sets it anew, if a large value arrived there meanwhile. | cost | PROM-2, SCHEMA-50 |
| B1, D12 | In READ COMMITTED, a row that changed while its lock was awaited is tested again differently under `IN` and `EXISTS`, with `UNION ALL`, and beside a function in `FROM`. | old, remainder | SQL-173 |
| B13, D18 | A cascade spares a child that may have been written under another row with the same key. It is left as an orphan. | cost | SCHEMA-7, 71 |
| B14, D36 | A strict write that changes nothing, and `setval`, need the peers too. So does such DDL after a restart, until they have caught up. | cost | STRICT-4, 63, OTHER-2 |
| D4, D41 | An emptied depot with no `--peer` takes no logins until another depot calls it. | old | SYNC-7 |
| D4 | An old folder catches up only once with each peer. | remainder | PROM-85 |
| D6 | A backup that lacks a value which it should have asks the peers for 30 s, and then exits with 1. A second backup to the same name is refused meanwhile. | cost | PHOTO-4, 6 |
| D7 | `reached_depot()` can be true of a restored or revoked depot until the node hears of that, and of rows that a thief has left out behind their heads until a repair. | remainder | PROM-3, SEC-43 |
| D7 | Behind a mate or a regional depot it needs a depot's word, at most five connections away. A thief that is the only way there can withhold it. | cost | PROM-3, SEC-23 |
| D9 | A tablet that gives a scope up through a mate keeps a hidden copy, and its right to write there, until it meets a depot. | cost | SEC-43, SYNC-5 |
| D9, B11 | A scope that is given back waits until the depot has the tablet's earlier writes, or for `siding.release` if those are lost. | cost | PROM-77 |
| D9, D21 | A transaction in a scope that its node has given up does not pass held work. A batch with such rows may wait for the old halves of their moves. | cost | SYNC-222, 223, 240 |
| D16, D26 | A `DROP`, `TRUNCATE` or `DELETE` lists what an earlier copy missed only if the node knows of the copy: for 30 days, and by rules of size and session. The rest is only in [the history](../docs/history.md). Migrate by copying on one depot only. | remainder | SCHEMA-1, 28, 91 |
| D16, D26 | They can also list a late write that the client or a later copy did get: through a filter, a join or a function, in a query that was rolled back, or by way of another copy. | cost | SCHEMA-162, 163, 164, 202 |
| D17 | A merged row is listed under a CHECK only if it also breaks it under the time zone and `DateStyle` of the CHECK and of its writer. | cost | SCHEMA-9 |
| D21 | A transaction that uses a unique key, or deletes or renumbers a parent, does not pass held work that may have made that possible. | cost | SYNC-12 |
| D25 | Loans to idle nodes get smaller in a large fleet. The heir of a depot does not know its last loans. A count past 2^15 overrules a later `smallint`. Without an index, the first `nextval` of a run reads the table. | cost, remainder | STRICT-2, 9, SCHEMA-12 |
| D27 | A CHECK or an index that met a change of type with no cast back does nothing until it is made again, and such a generated column refuses inserts. A table whose scope column was dropped meanwhile takes new rows only on depots. | remainder | SCHEMA-2, 6 |
| D27 | A dropped function stays while something that was added meanwhile uses it. A new default, check or index fails with 42725 if no cast can tell its successor from it. | cost | SCHEMA-110, 165 |
| D30 | A row can show without an ordinary value that its sender and that sender's peers have lost. Reading that fails with XX001, and it is listed. A thief can claim such a loss in its own scopes. | cost | PHOTO-10 |
| D31 | An attachment that a racing `USING` missed fails with 42804. A keeper stops fetching while few inodes are free. | cost | PHOTO-14, 19 |
| D32 | An attachment also counts as safe once a keeper has seen it overwritten in a scope that its author lacks. | cost | PHOTO-53 |
| D33 | An unfinished transfer keeps the values that its rows refer to, for up to 14 days. | old | PHOTO-54, 70 |
| D38 | The disk should be four times the folder, and no longer twice. With under three times a node compacts more slowly, and may restart once. | old | STORE-2 |
| D40 | A damaged node refuses logins while its copy comes, and for up to 10 s or 60 s more. A loss can be listed without its table or rows. Of two damaged depots, one that is then lost for good may leave its loss unlisted. | old, cost | STORE-6, 40, 63, 67, 170 |
| D41 | A node exits if a socket or a task that sync needs has died. | cost | SEC-1 |
| D44 | A statement may gain only 300,000 parts of expressions by copying, and 700,000 by views (54001). | cost | SQL-83, 84 |
| D48 | A node with scopes that an earlier release let change the schema can, with altered software, go on doing so until it is distrusted. | remainder | SEC-40 |
| D48 | A thief can write once-unscoped rows through a relay or a new mate, and read their ids. It can delete a row of its scopes by foretelling its id. | remainder | SEC-15, 19, 41 |
| D48 | It can add to or dismiss a salvage's entries, and read their rows' ids. | cost | STORE-64 |
| D48 | It can add to what a release gives up in its scopes, make range scans of an index fail by a large value that cannot be read, and delay the start of a damaged depot. | cost | PHOTO-10, STORE-15 |
| D48 | It can list 16 keys and bring fresh heads through each mate that has not heard, and make two fingerprints differ for good. It can add a day's quota to a depot at once, beside `--staging-mb`. | remainder, cost | SEC-5, 6, SYNC-15 |
| D48 | Honest nodes are bounded too: 16 MB of a tablet's heads for each scope, 16 MB of its statements, 524,288 needs in a head, and 64 MB at one place. A depot's batches have no bound but the disk. | cost | SEC-5, 6, SYNC-15 |
| D49 | `siding.set_scopes` asks for a key while two keys in good standing have the name. | cost | SEC-9 |
| D49 | A revoked node can return with an unused invite. While any invite is unused, `siding.set_scopes` refuses to change a revoked node's scopes. If it has joined again through another depot meanwhile, its new invite wins. | old, cost | SEC-171 |
| D5, D49 | A tablet that only a lapsed depot knew of is listed as revoked, and delivers only in the scopes of its new invite. | remainder | STRICT-1, 32 |
| D50 | If both files of logins are lost with the database, all logins are removed. | cost | SEC-44 |
| D51 | Each change of a tablet's address costs a round trip. | cost | SEC-45 |
| D52 | A generated `double precision` column may differ in its last digits. | old | PHOTO-34 |
| D55 | The speeds were measured before the fixes. A small commit takes a second fsync, and a strict one a fourth write. | cost | STORE-21, STRICT-11 |

## The runs before the fixes

All of this ran on commit `ee50a82`, on virtual machines with 8 cores, and was run by someone who had written none of the node but the last few fixes. The simulation ran on the
commit before, whose store and sync are the same.

| run | size | outcome |
| --- | --- | --- |
| All faults | 20 nodes; 13 runs of 120 s. 242,540 commits, 2,440 faults, 14,620 changes of photographs and 61,445 reads of them | No violation. The slowest fleet agreed after 19.3 s. |
| All faults, at CI's size | 9 nodes; 50 runs of 40 s, two to a machine. 288,950 commits and 2,113 faults | No violation. The slowest fleet agreed after 11.3 s. |
| `--url`, with unsynced writes really lost | 3 depots, a strict node and 6 tablets on 2 machines; 180 s. 28,289 commits, 1,672 changes of photographs and 5 power cuts, two of them together. The machines were never apart. | No violation |
| The simulation | 1,500 to 2,500 new seeds of each of its 11 kinds, 22,000 in all | **Seed 8002136 of `settled_late` failed.** |
| Random migrations | Seeds 110000 to 110399. 5,976 steps, 23,901 writes kept and 5,457 values listed | **Seed 110353 failed.** |

That is far fewer fault runs than `d14aba6` had, before large values. The 116 on the three commits before this one found two bugs that stopped a damaged node from syncing, and
the simulation found a relay that tore transactions. Those are fixed, and so are the two seeds in the table (KNOWN-8 and KNOWN-11 in [journal/bugs/](bugs)).

[The journal](fault-runs.md#the-check-after-large-values) has the seeds, the older runs and the bugs that they found.
