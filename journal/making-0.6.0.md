# Putting 0.6.0 together

The aim was to close every known loss and wrong answer with one rule for each family, before any speed work. The rules were built side by side, each
by one model, and other models then tried to break them. All verdicts here are model-labelled. Nothing was timed against 0.5.0.

## The result

The expected failures went from 100 to 55, although reported costs and missing features were filed as new ones. The aim was not met:
[the known issues](../docs/known-issues.md) still have losses and wrong answers.

| Rule | What the independent check found |
| --- | --- |
| [Letting go of a copy](letting-go-of-a-copy.md), and the wipe | Five losses. BUFFER-1 to 3 are fixed, and 4 and 5 are open. GAUGE-1, a needless wait, is fixed. |
| [Drops keep rows](removed-rows.md), [casts erase](rounding-casts.md), and private copies | Three losses, now mended from the history, and a needless refusal (SLEEPER-1 to 4). |
| [Claims](claims.md) | A silent loss in a sum and a refused undo are fixed. Two wrong entries are open (SHUNT-1 to 4). |
| [Reassigning](reassigning.md) | The gap that its design had allowed shows in 4 recorded runs (SIGNAL-1). |
| SQL | Six bugs, of which five are fixed (POINTS-1 to 6). |
| [The exact undo](exact-undo.md), upgrades and [levels](releases-that-sync.md) | No loss. |
| [The limits](limits-that-stand.md) | Five proofs fell. |

## What the open ones have in common

- **Safety is asked only at four acts.** A change of a depot's scopes, a move between scopes and a `DROP` also take a copy away, and do not ask (BUFFER-4 and 5).
  A depot's change of scopes can wait as a revocation does. A client's move or drop cannot, so there the old holders must keep their copies until it is safe.
  [Voiding](left-values.md) needs the same wait, and should be designed with it.
- **Saving rows after a merge is a second step.** A kill can come between the two, so a fix had to read the history, which may be off (SLEEPER-2 and 3). That is a fix of a fix.
  The rows should be saved in the merge's own write, which the new store can offer.
- **Claims guess which marks belong to a delete.** One attempt at SHUNT-2 lost a value in 4 of 9 runs, and was taken out with the cause untraced. None of 27 runs lost it afterwards.

## The first full run of the tests

It ran on 7b0b442d, at a load of up to 350 on 32 cores. Five Rust tests and five of 2,474 cases failed.

| Failure | Cause |
| --- | --- |
| A nearly full keeper freed no photograph, and seed 44 kept one for ever | Two bugs of [custody](custody-follows-the-file.md), both fixed. The first fix went too far, and a second model showed that (READ-1). |
| A fault run did not agree in 60 s | The test's own reads: [the fault runs](fault-runs-0.6.md). |
| Three tests expected a file to be freed at once, and one revoked a depot unasked | The new rules forbid that. They now back up, wait or force, and assert what they did. |
| Two cases of reassigned tablets | They took an empty table to mean that the hand-over was done. |
| The export of an earlier release | Its set-up left a column of the new format in place. |

Every author had run the tests of their own area, and none had run these. A new rule breaks tests that only use its subject in their set-up.

## The main job

One run each of 7b0b442d, on the `poor` link, with no pinning and on a machine with a load of 60 to 100. They check the rows, and their times are no benchmark.

| Run | Rows | Time | Link floor |
| --- | --- | --- | --- |
| `return`, seed 601, at full size | All right | 9.0 s | 6.7 s |
| `week-end --regions 1 --table-scale 0.1`, seed 602: eight tablets with whole weeks | All right | 51.3 s for the slowest | 44.7 s |

The busiest tablet of that crew used 99 s of CPU, or 47 µs for a row, and the largest took 549 MB. So it is far from meeting that time on half a core.
