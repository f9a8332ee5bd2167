# GLUT-1 (open): a head office that returns to 39 depots spends minutes on judging what it has received

**Found by** the [wide run of `monday`](../where-the-time-goes.md#the-tables-for-080) with `b2273f85`, on twenty machines.

**How it showed.** The head office was started after the morning, and was owed 18M changed rows in 400 regions with ageing. Twelve minutes later it still did not show them all, and we ended the run.
It had 1,045 files of 170 MB in `staging`, and logged nothing about them. One or two threads were busy, while the depots were idle. We did not measure how much it had merged.
In [another wide run](../benchmark-runs-0.7.md), 0.7.0 took 71,000 rows a second, which would be about four minutes. So this may be new, but 0.7.0 was not tried on these machines.

**Cause.** From one profile and two stacks. Four fifths of the time is in `Transfer::received`, under `reach` and `Join::covers` (`sync/src/apply/readiness.rs`). For each lane that it is asked about, `reach` looks into every transfer.
Each step of shrinking a group asks anew, and so does each session's `Judge::wants`. That costs lanes times transfers times steps. The judge has hardly changed since 0.7.0, and we do not know why so many transfers waited.

**Open.** No fix has been tried. An index from each lane to its transfers would remove one factor. [VERGE-3](VERGE-3-a-reassigned-tablet-judges-its-batches-for-minutes.md) is in the same loop.

**Tests.** None yet. A smaller `monday --ageing` with the head office may show it.
