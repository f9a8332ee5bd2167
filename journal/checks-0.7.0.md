# The independent check of 0.7.0

A model that wrote none of the product listed [the promises](../docs/promises.md), and checked them against what clients sent and got back while nodes failed.
Earlier checks are in [promise-checks.md](promise-checks.md) and [promise-checks-0.6.md](promise-checks-0.6.md).

## The problem

No recorded run had ageing, roles, or a node of 0.6.0 beside either, and few had merges that make segments. The seeded case of ageing has a model, but its clients and
its faults take turns.

| Option | Verdict |
| --- | --- |
| Add ageing to `record.py` or `crossed.py` | Their checkers take a missing row for a lost or a deleted one, and order writes by a clock that cannot jump. Every check would need an excuse. Not built. |
| Add it to the lab's fault run | The same, and its nodes each have a clock of their own. Not built. |
| **A new run on the same rig, `seasons.py`** | Chosen. Each cell has one writer, so a snapshot's receipts say exactly what every cell must be, on a node that holds any part of the rows. |

A run of 60 s has seven nodes, 13 to 26 weeks, about 1,500 commits, 400 snapshots with 100,000 rows in all, 10 to 20 power cuts, and 50 to 190 segments, nearly all of which are
rewritten. `--corrupt` spoils a record in 20 ways, and the checker notices each.

It does not cover: attachments, strict nodes, wrong clocks or changes of a tablet's scopes together with ageing; a restore that loses work; or sizes beyond 200,000 rows.

## What it found

| Bug | What the user saw | Found by | State |
| --- | --- | --- | --- |
| [SEASONS-1](bugs/seasons-1-carried-work-leaves-during-a-merge.md) | A tablet that had been away for five weeks lacked its old open defects while it merged its backlog. | Two of the first five runs | Fixed, in two steps |
| SEASONS-2 | `COMMIT` failed with `42501`, a lack of rights, if an edited row's period had left since the statement. | Three of those | Fixed: `55000` |
| SEASONS-3 | Rows from before a large table's first rule, and their lost updates, were then said to be written by the head office. | A case | Fixed |
| SEASONS-4 | `siding.retire` deleted the parent of a row that its own transaction had inserted. | A case | Fixed: `25001` |
| [SEASONS-5](bugs/seasons-5-a-depots-own-transaction-is-lost-in-a-restore.md) | After a restore, a tablet's work is held back for half of a transaction that no client made. | Tracing an old failure | Open |
| SEASONS-6 | On a tight disk, `VACUUM FULL` beside large merges failed with `58030`, with 170 MB free. | The case of power cuts among segments | Fixed |
| SEASONS-7 | A late edit during `siding.retire` spared its period, but not the rows that this referred to. The retiring depot alone never listed the orphan. | Seed 22 | Fixed |

**SEASONS-7** had two causes. A period that was spared still counted as going when the later ones were judged. And a node's own commits leave no notes for the checker of keys, since their statements
have checked. These deletes now leave them.

**SEASONS-6.** An old table was still there after RocksDB's compaction of everything. We guessed at a race with another compaction, and went again up to four times. A stress run then failed just the same.
RocksDB's source had the cause: `ForceOptimized` skips the tables that it has just written, and gives up if a whole portion of the last level is such. A tight disk has small portions. `Force` skips none, and so writes some twice. The retry is gone.

**SEASONS-3.** A cell names its writer, and only a head names that writer's node. The new row is in a period where the writer has no head, so the look-up fell back on whoever had placed the cell.
It now gets the list of authors that a moved row has. That costs depots 40 bytes a row and author, before compression. To look in the region's own heads would have cost nothing, but the store cannot tell which scope that is.

**The rig had a bug too.** When the lab got slow flash, its switches were renumbered, and `power.py` kept the old number. So "die at the n-th `fsync`" only delayed each one by n µs, in `rush.py` and in
the case that cuts the power among segments. The figure of such deaths was 0, and nobody had looked. It now reads the number from the source.

## What held

Each was tried once on real nodes. The first three are kept as cases.

- **Carried rows without signatures.** Work that stays open for 2.5 years, past the limit of unsigned links, with late edits and additions from its first week and its second year. A tablet that moves a carried row to
  another region and back. A carried row that is deleted, undone and carried again across a restore.
- **The first rule on a large table.** A longer `keep`, or `unset_retention`, during the roll call reopens the rows. A later exception or a longer `keep` brings replaced rows back. An undo from before the replacement is exact,
  sums included. Attachments keep their bytes.
- **`siding.retire`.** On two depots that are apart. While the other depot reopens and refers to the rows, which is listed. Its undo. Archives on a full disk, or behind a link into the data folder.
- **The office's view.** A tablet of 0.6.0 that is too old, behind a regional depot: its time stands while it is away, and it is wiped when told. In the runs, `delivered_through` covered about 50,000 sightings of commits each, and none was missing.
- **The shortcut for grown trails.** By reading, it can only leave a mark behind. So the runs ask that every node ends with nothing undelivered and `siding.is_safe()`, and that a depot has what `reached_depot()` vouches for.
- **Resumed failover.** Only the five cases of returning crews were run, with a new seed, after the work on speed.
- **The work on speed.** Six seeds of random updates on three nodes, in tables with most kinds of index and constraint. First copies met changes of the schema and kills, and answers, lists of conflicts and
  `siding.check()` agreed. With the deaths at an `fsync` working again, three runs of `rush.py` passed, two of them after the change to the watermark. So did the power cuts among segments, but for SEASONS-6.
- **A full depot's wait for a salvaged tablet's lost writes.** A release on either of two depots ends it on both, and the author can still deliver afterwards. To revoke the author does not end it, if the depot has no head of that writer.

## The runs

Thirty runs of `seasons.py` were made while the product was changing, on four cores of a busy machine. Twelve failed.

| Seeds | Cause |
| --- | --- |
| 1, 4 | SEASONS-1. Seed 1 also met SEASONS-2, and seed 4 the first mistake below. |
| 3, 5, 6, 12, 12 | SEASONS-2, on builds without its fix. |
| 22 | SEASONS-7. |
| 9, 10, 1 | Three more of the checker's mistakes. |
| 6 | **Not traced.** The fleet counted as agreed only after 80 s, and up to 114 s more passed in that last comparison or before the first. |

In that last run the logs show no merge after the first 25 s. One of seed 12's runs had comparisons of 38 and 50 s that found nothing amiss. So some query may wait for long after large carries, as in KNOWN-15.
The run now records each query that takes over 3 s. Six runs were made with a debugger ready for any of over 8 s, and none was that slow.

On the final code, runs of 60 s passed of `record.py` (seed 9511), `crossed.py --restores` (9512), `regional.py` (9513), `rush.py` (9514) and `seasons.py` (9504 and 9505, and 9502 and 9503 with `--upgrade`). So did `custody.py` (9515) and three cases of segments that are run by hand (9516).
Seed 9501 of `seasons.py` failed, by the mistake about a late child below.

The tests that others changed meanwhile were read, and none was found weaker.

## The checker's own mistakes

| Failure | Cause | Change |
| --- | --- | --- |
| An archive claimed deliveries | It is the head office's copy, and gives the present time for itself. | Archives are not asked. |
| `55000` for a young row | The refusal came at the commit, for another row of the transaction. | A refused commit is judged by all of its rows. |
| `delivered_through` a week ahead | Depots tell each other ages, and the clock had just jumped by a week. | Only the time of day is compared. |
| A tablet showed a late child whose parent had moved away | It cannot write in the new region, so it lists the child until a depot has moved that. 0.6.0 does the same, five times in five. | That is allowed on tablets, for a child that the mover was not seen to have, until the fleet is at rest. |
| A tablet listed an orphan at rest | The head office had heard of the row two seconds before. The manual allows that. | The fleet is not at rest until such entries are gone, which must be within the 60 s. |
