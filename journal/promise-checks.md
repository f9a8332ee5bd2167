# The promise checks of 0.4.0

**Problem.** Schema ownership, closed rows, modes, lost updates, the history and the new rule for moved rows were built side by side, and each was tested by its author. `record.py` has no regional depot that
may invite, scopes one table once, and reads neither `siding.lost_updates` nor `siding.history`. The check was made by a model that had written none of the node, from the documents. [The earlier checks](promise-checks-0.3.md) have their own page.

## A second recorder

Growing `record.py` was the other option. It has 1,900 lines, and it destroys folders, so each of its rules needs excuses for values that may rightly be gone. `crossed.py` loses no commit and never forks the schema.
That lets its rules be exact:

- Each write notes the value that it replaced. So the lost values are the committed ones, less the replaced and the shown, and the list must equal that.
- Each replaced value must be in its writer's history.
- Both depots rename one column from `cN` to `cN+1`. If two ever had the right at once, a number would be taken twice.
- If a snapshot shows anything of a transaction, no row in it may have a value which that transaction replaced, whatever the row's scope was then.

Its checker notices all 12 ways in which `--corrupt` spoils a record. The node itself was not broken on purpose.

Its first runs also showed four mistakes of its own, where it asked for more than the documents promise. The loser of a race of DDL gets `42703` or `42P07`. A strict write that is beaten while it commits leaves no history.
And a node with scopes can have a child without its parent, which the checker now allows only if that same snapshot lists it.
A fifth came with wrong clocks, under which any unseen write can beat a commit. So `--roaming` asks less of the history. `--forks` gives up the count of renames, and `--restores` the history since the backup.

## The runs

Each seed was run once. The machine's load was 3 to 7 times its cores. No time limit was missed but by 9001, which was stuck. The other fleets agreed within 46 s in the fault run, 49 s in `record.py` and 14 s in `crossed.py`.

| runs, and how many failed | ce54df2b | 1a49a503 | 8331f529 | 92f18315 | 9329c083 | 7b6d02cd |
| --- | --- | --- | --- | --- | --- | --- |
| The fault run, 20 nodes for 120 s, seeds from 1100001 | 3, 0 | 2, 0 | 1, 1 | 4, 0 | 3, 2 | |
| `record.py`, 90 s, seeds from 9001 | 3, 1 | 1, 0 | 2, 0 | 5, 0 | 4, 0 | 1, 0 |
| `crossed.py`, 25 to 90 s | 6, 6 | 5, 4 | 1, 1 | 18, 3 | 16, 1 | 3, 0 |

The seeds of `crossed.py` from 101 had `--restores`, those from 201 `--forks`, those from 301 `--roaming`, and those from 401 and 601 itself all three. Those from 1, 501 and 602 had none. Seed 701, with all three, passed at 9b15fbbd.

| seeds | what was wrong | outcome |
| --- | --- | --- |
| 8101 of `record.py`, earlier | [PROM-300](bugs/prom-300-late-twin-denies-permission.md) | Fixed |
| 9001 | A restored depot had lost half of a transaction that deleted a moved row, so a tablet waited for `siding.release`. | What is left of PROM-101 |
| 1, 2, 4 to 6, 102, 103, 105, 106 | The history lacked a row that had left the writer's scopes before the commit. Two of them were traced. | Fixed in 301d4610 |
| 3, 101, 303, 305 | Only the checker's own mistakes, above | |
| 206 | SYNC-312 on a regional depot, and [PROM-301](bugs/prom-301-ordinary-delete-listed-as-late.md) | The first was fixed in a2648c7a |
| 408 | [PROM-303](bugs/prom-303-open-update-outlasts-a-collected-move.md) | Fixed |
| 1100006 | A lost update kept its file in the scope that its row had left. | See PHOTO-22 |
| 1100011 | [PROM-302](bugs/prom-302-archived-entry-outlasts-its-replacement.md) | See its page |
| 1100013 | One depot and one tablet kept the files of three values that had never moved and were not listed. The load was about 200. | [PHOTO-201](bugs/photo-201-a-staged-batch-kept-outdated-values.md) |

## A regional fleet with backlogs

Steps, urgent transactions, undo, the feed, placement and tunnels came next, again side by side. `regional.py` builds on `crossed.py`, and so keeps its exact checks of lost updates, moves and closed rows.
It has a head office, four regional depots with `set_copies(2)`, and seven or eight tablets, three of them visitors and one behind a mate. Up to four faults run at once.

| to check | the record has |
| --- | --- |
| Steps, and what urgent work waits for | A row that counts each author's transactions. A snapshot must have just those up to the count that it shows. |
| `reached_depot()` and `wait_for_sync()` | Each depot's next snapshot. With `--lose tablets` the folder also goes at the moment of the answer. |
| Cascades, moves, undo and attachments | Parents with six children and a photograph, which are all there or all gone. |
| The feed | A copy of six tables for each depot, compared in every snapshot. |

Only one regional depot has writers. So the others can be restored or emptied at any moment, and every value can still be asked for. The checker notices all 8 ways in which `--corrupt` spoils a record.
A run of 60 to 75 s has 1,400 to 2,000 snapshots. Each of the seeds 9 and 11 to 16 saw a part of a backlog at least 87 times, and urgent work ahead of one at least 54 times.

| build | passed | failed |
| --- | --- | --- |
| 874907f1 | 2; `record.py` 9101 | 1 and 3: [PROM-400](bugs/prom-400-new-visitor-never-joins.md). 1, with tablets enrolled at the head office: the client had not expected an undo to take back a receipt. |
| 380fd907, with that fixed | 3 | 5 to 7, and `crossed.py` 801: rows with new ids had entries in the history, which 1fa45a81 had just fixed. 8: [PROM-401](bugs/prom-401-foreseen-grant-came-and-went.md). |
| 59d51b6e | | 9: [PROM-402](bugs/prom-402-urgent-write-passes-a-rules-move.md). 10: an enrolled visitor could not deliver, with the same pairs of rounds as in PROM-401. |
| 9ab09138 | | 8 and 10: the client undid the first of two deletes of a row. Only the later puts it back, so it now undoes that. |
| 2ed13779, with PROM-402 fixed | 9; `crossed.py` 801 | |
| 081b8dbf | 11 to 14; `crossed.py` 802; `record.py` 9102 | |
| 14459316 | 8, 10, 15, 16; `crossed.py` 803 | |

Seed 1 had no option. Seeds 2, 5, 7, 9, 10, 12, 13 and 15 had `--lose depots`, the others `--lose tablets`, and 7 to 9, 11, 12 and 15 also `--roaming`. A seed was run again only after a fix of the node or the client.
The machine's load was 1 to 3 times its cores. Every fleet that was not stuck agreed within 12 s.

It does not check that urgent work or an upload is quick, or that nothing waits for the head office. It never restores the head office or a depot that has writers, and does not run `siding export`.
Depots that advertise call each other past the emulator, so only odd seeds cut them off from each other.

## Policies, inverted indexes and restarts in the process

`regional.py` now has the sums, groups, local rows and NULL scopes of `crossed.py`, and a table with three inverted indexes whose collated key sets duplicates aside. A fifth of those writes are urgent, moves among them.
No spoiler tests the checks of that table yet. The machine's load was 3 to 6 times its cores.

| build | passed | failed |
| --- | --- | --- |
| 15b6cf31 | `regional.py` 22 (`--lose tablets --roaming`) and 23 (`--lose depots --roaming`) | `crossed.py` 901 (`--restores --roaming`) and `regional.py` 21 (`--lose depots`): [PROM-500](bugs/prom-500-tablet-keeps-a-peers-entry.md). `record.py` 9201: its checker did not know that a closed row refuses a dismissal, as the manual says. That record passes now. |
| with PROM-500 and 501 fixed | `regional.py` 21; `crossed.py` 902 (`--forks`) | `crossed.py` 901: [PROM-502](bugs/prom-502-strict-commit-with-no-author.md). `record.py` 9202: [PROM-503](bugs/prom-503-mates-wait-for-each-other.md). |

Cases crossed what the recorders do not. Only [PROM-501](bugs/prom-501-undo-of-an-overflow.md) came of them.

| cases | what they cross |
| --- | --- |
| `promises_restarts` | Failed fsyncs and damage, beside 13 stuck clients, a stopped backup, a large batch and strict commits. A flipped bit in the last commit's WAL record, or in the watermark. |
| `promises_sums` | Merges under open transactions, savepoints, 14 migrations with late additions, and undo |
| `promises_loads` | COPY's keys after DDL and rollbacks, and large updates with savepoints and a trigger, against PostgreSQL |

Beside the same stuck clients, `siding_close` took 0.1 to 0.5 s five times, and 4 s once, while a strict commit was cut off from its peer.

Two guesses were wrong. A COPY with both a duplicate and a malformed number may report either, so that case no longer sends both. And a damaged last WAL record is not restored from the watermark's copy
once the level names it: an offline tablet then needs `siding salvage`, as before.

Nothing here forces a crew to pool its links, a relay to pass between depots, or a lane to pass half a transaction, and no record says whether they did.

## After SYNC-920, 930 and 940

One run of 50 s each at 34e7ea96, on a busy machine. `crossed` (seed 9932) and `regional` (9933) passed. **`record.py` (9931) failed B11:** two minutes after the load, nodes still differed.
All three depots held batches of `tablet23` or its mates for a part of a transaction in scope 1, and `tablet23` held theirs for word of rows that had moved "from scope 2 to scope 2".
It reported no other violation. It resembles PROM-101 and SYNC-921, but we did not trace it, or try `siding.release`. Its faults: kill: 10, cut_link: 3, cut: 3, sync_mode: 4, slow: 2, restore_sole_depot: 8, copy: 2, revoke: 2, new_scopes: 1, restart: 5, pause: 2, wrong_clock: 1 folders replaced: [depot3, depot1, depot2].

**That wait was right.** The same seed stalled again at its first repeat, at c5757dc3, this time for scope 3. One transaction on `depot1` had deleted an asset and two parts there, 3.6 s before that depot's folder was put back.
After `siding.release` all nodes agreed in 4.5 s, and the checker then found one of the two parts gone, without the rest of that transaction. So a half was really lost, and to go on unasked would have shown it.
The first run's record is gone, so that it had the same cause rests on its messages. [PROM-78](bugs/prom-78-move-splits-a-lost-transaction.md) has the change to the recorder.
With that, and the fix of PROM-503, eight runs of 50 s passed: seed 9931 three times, and 9944 to 9948. They ended once the nodes agreed, and so left out the final crash of all and the new nodes.

## Pools, relays, halves, power cuts and upgrades

**Problem.** No recorder forced a crew to pool its links, a batch to be relayed between depots, or half of a transaction to wait. None began on an earlier release, and the Python ones only killed their nodes.
The last work on 0.4.0 changed large merges, a swamped depot's turns, group commit and urgent sending, so those were the paths to doubt.

`rush.py` builds on `regional.py`, and takes its power cuts from the fault run's library. Growing the fault run was the other option, but that has no regional depots.
Its own tables use nothing that 0.1.0 lacks, so the same clients work before, during and after an upgrade. From the stubs in a snapshot, the checker works out the count and the sum of every sheet of rows, and what an index must give.
It notices all 5 ways in which `--corrupt` spoils a record. The node itself was not broken on purpose.

| seed, options | build | power cuts | deaths at a table's fsync | deaths amid commits | late pooled pieces | relays from a depot | depots' snapshots without a half (with work that passed it) | upgrades cut short |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c5757dc3 | 21 | 4 | 4 | 1 | 10 | 7 (2) | |
| 2, from 0.3.0 | c5757dc3 | 32 | 8 | 6 | 0 | 4 | 0 | 6 |
| 3, `--lose depots` | 17eaf216 | 34 | 8 | 5 | 3 | 6 | 1 (0) | |
| 4, from 0.1.0, `--lose tablets` | fc3536f3 | 35 | 8 | 10 | 5 | 16 | 0 | 11 |
| 5, from 0.2.0, `--lose depots` | fc3536f3 | 40 | 5 | 4 | 1 | 6 | 15 (4) | 9 |
| 7, `--lose tablets` | A | 44 | 11 | 10 | 3 | 27 | 21 (4) | |

All of these passed. The log tells of a pooled piece only if it is late, so that column shows that links were pooled, and not how much. The even seeds reached no half, probably because placement gives the narrow depot both regions.
Nothing shows whether a depot counted as swamped, and no run lasts long enough to archive a lost update.

A is 3be7300f merged with 144f15e9, afb0a409, b394e458 and 839e1f68, before those had landed. Each seed was run once, on five cores of a machine whose load was 2 to 9 times its cores.

| build | passed | failed |
| --- | --- | --- |
| 17eaf216 | `record.py` 10001 | The fault run, 1200001 |
| fc3536f3 | `regional.py` 10002 (`--lose depots --roaming`), `crossed.py` 10003 (`--restores --roaming`) | |
| 6bf0bb9b | | The fault run, 7700 |
| A | `record.py` 10004, `regional.py` 10005 (`--lose tablets`), `crossed.py` 10006 (`--forks --restores`). The fault run, 1200002, with ten nodes and mostly bad disks. | |
| 537d4f65 with a61ccabd and 31d8af3b | `rush.py` 9 (from 0.3.0, `--lose depots`). The fault run, 1200003. | |
| f0c84d02 | | `regional.py` 10008 (`--lose depots --roaming`): [PROM-801](bugs/prom-801-a-group-commit-misnames-an-urgent-write.md) |
| 05d1c44e | `rush.py` 11 (from 0.1.0, `--lose tablets`) | `crossed.py` 10009 (all three options): [PROM-800](bugs/prom-800-open-update-of-a-row-that-passes-the-null-scope.md) |
| 05d1c44e, too | `record.py` 10010. The fault run, 1200004, with 12 nodes for 60 s. | |
| ddfe1f6c | | The fault run, 7805: [PROM-802](bugs/prom-802-an-urgent-delete-passes-a-drop.md) |
| 6502da7a with e5ede1f0, which has all three fixes | `crossed.py` 10009 and `regional.py` 10008 again, `rush.py` 13 (`--lose depots`). The fault run, 1200005, with 12 nodes for 60 s. | |

**1200001: nine nodes kept nine or ten tombstones of one scope.** A tablet had lost its folder, and was later revoked by name, which took its first key too. On a copy of a depot's folder they stayed with all other nodes revoked, and went once its clock was 420 days ahead.
So they are those that `gc/ahead.rs` keeps for a backlog whose urgent work has come. That is a stated limit, and the check asks for more. The record could not tell those tombstones from others, so `siding.collection` now counts them.

**7700: a note of a deleted site was not listed.** One tablet wrote three notes and deleted the site. The delete went ahead with an urgent transaction, and a restore then took the last two notes. The tablet had knowingly replaced the first,
so it is rightly not listed. The checker had taken it that whatever a visible delete saw is visible. It now also counts a note as seen if its own node went on to write the lost note that the delete saw.
The manual had the same gap: it let only the urgent transaction pass what it overwrote, and not those that go with it.

**7800, at ddfe1f6c, has no verdict.** It was stopped after 290 s. One large transaction had taken 71 s, and an emptied depot on slow links refused logins until 241 s. The nodes had then had at most 49 of their 60 s to agree.

## After the last fix, at d5892618

A model that wrote none of the code ran each recorder once, with a new seed and `--seconds 50`. Two ran at a time, on a release build. **All four passed.**

| `scripts/promises` | faults | seconds until the nodes agreed |
| --- | --- | --- |
| `--seed 21101` | 16, none of which replaced a folder | 1.8 |
| `crossed --seed 21102 --restores --forks --roaming` | 6, with a fork, a restore and the loss of the head office | 0.1 |
| `regional --seed 21103 --lose depots --roaming` | 24, with a replaced depot and four backlogs | 0.1 |
| `rush --seed 21105 --lose tablets` | 26, with seven returns of the crew | 0.1 |

The rush had 35 power cuts, 18 deaths at a table's fsync and 3 amid commits. It counted 8 late pooled pieces, 13 relays from a depot, and 10 snapshots of a depot without a half.

These runs had no upgrade, and the fault run and the check of migrations were not among them. Nothing shows that they reached the rare histories of the last fixes, which rest on their own tests and [a second reading](second-reading.md#the-fixes-after-that).
