# SEASON-103: rows that are often backdated and moved still cost more each week

**Open.**

**Found by** the case of [RECORD-3](record-3-rescheduled-jobs-cost-more-each-week.md), after its fix.

**How it shows.** Five nodes give 90 jobs random dates and regions. The head office's CPU for each week grows from 0.5 s to 2.2 in the fifth and 11.9 in the ninth. That of 0.7.0 is 18.5 in the fifth.

**Cause** (read). An earlier time still moves a row, and records of moves grow with the pairs of periods that rows have lived in. [What periods cost](../period-costs.md) has the options that are left.

**What was done.** Half of a depot's CPU in such [years](../years.md) went on reading the same heads again and again. That has ended, and the ninth week took 6.8 s in one run. The cost still grows.

**What might stop it** (only reasoned about). A clearance between two periods of one region serves only a node that shows the one and not the other, and there is none until one of them is cut off. So it could wait until then.
But a mate that has dropped the period would wait for a depot's, and two periods need not be dropped in order. That changes who waits for whom, so it needs the simulation first.

**Tests.** `--case SEASON-103`, by hand, which is expected to fail.
