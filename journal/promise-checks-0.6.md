# Checking the promises of 0.6.0

A model that wrote none of the code listed what 0.6.0 promises, and added D111 to D119 to [the list](../docs/promises.md). All runs
are of 7b0b442d, so they lack the fixes that came after it. Each seed was run once. Up to four fleets shared four cores, and the load
of the 32-core machine was 80 to 300. 9113 and 9014 ran last, with less beside them.

## What is new in the checks

`custody.py` is a program of its own, so that CI's short runs keep their load and their length.

| Promise | Check |
| --- | --- |
| D110 | A tablet is wiped as soon as `is_safe()` is true, and its depot is restored or emptied at that moment. All that the tablet had confirmed or shown must reach the head office. |
| D111 | Each snapshot of the roaming tablet shows some scope. Every run of `crossed.py` and `regional.py` with `--roaming` checks that too. |
| D112 | Each row that a tablet wrote to a dropped table is in `siding.removed`, with its author, or is listed as a late write, exactly once. |
| D32, D113 | The head office deletes photographs as soon as it sees their rows, and undeletes them. A second call puts back nothing. In the end every holder reads the bytes of each. |

**The checks can fail.** `--corrupt` spoilt the record of seed 9101 in five ways, and each was noticed. With `--ask reached_depot`
the wipe goes by the advice of 0.5.0. Seed 9103 then lost a photograph, and 9105 lost confirmed commits, which left depots holding batches back.

## The runs

| Program | Passed | Failed |
| --- | --- | --- |
| `crossed.py` | 9002 (restores, roaming), 9005 (forks), 9008 (all three), 9010 (roaming), 9012 (restores) | |
| `regional.py` | 9001 (lost tablets, roaming), 9004 (lost depots) | 9007 (lost depots, roaming), 9013 (roaming) |
| `record.py` | 9006 | 9003 |
| `rush.py` | 9014 (lost tablets) | |
| `custody.py` | 9101, 9104, 9109, 9113 (30 s, `--empty`) | 9102, 9107, 9111 (all with `--empty`) |

9001 and 9002 began before D111 had a check. The first six runs of `custody.py` had seven wipes, after 1,007 commits on those tablets. Drops kept 145 rows, and 428 photographs were undeleted.
None of those was lost.

- **9007, 9013, 9102 and 9107 failed only D111:** [SIGNAL-1](bugs/signal-1-a-reassigned-tablet-shows-no-scope.md), which is open. The manual allows the gap, and does not say that a bad link prolongs it.
  The check stays as strict as the interface, so runs with a roaming tablet will go on failing it now and then.
- **9003 failed B6, and the cause is not settled.** A one-row transaction took 3.13 s, and the limit is 3 s. Its statements before `COMMIT` took 0.7 s, and such
  transactions took up to 1.6 s on other nodes just then, so the cores were starved. But it and one other commit both ended 0.7 s after a merge of 5,381 rows on that node, so they may have waited for it.
- **9111 was a mistake in the new run.** It asked the rig whether the head office was usable while another fault had killed it, which raises an error. It now sends a query. No check changed.

## Not checked

- The planned 100 seeds each of `crossed.py` and `regional.py`. There was time for five and four.
- Any upgrade. Seed 9009 of `rush.py` did not start, since it was run from a copy of the folder of cases.
- A wipe with the loss of a full depot, evictions, and unforced revocations of a depot.
- Dropped columns, and `siding.removed` after a restore or a dismissal.
- An `undelete` that skips rows. The exact undo has only the checks that `regional.py` had.
- D114 to D119, beyond what the older checks happen to cover.
