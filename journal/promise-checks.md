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
| with PROM-500 and 501 fixed | `regional.py` 21; `crossed.py` 902 (`--forks`) | `crossed.py` 901: [PROM-502](bugs/prom-502-strict-commit-with-no-author.md). `record.py` 9202: [PROM-503](bugs/prom-503-mates-wait-for-each-other.md), which is open. |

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
