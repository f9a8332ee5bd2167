# WEEKS-1: edits that set the time column cost more each week, also once their periods close

**Found by** a model-run trial of rules for ageing.

**How it showed.** All nodes' weekly CPU went from 0.6 to 9.7 s in 24 weeks.

**Cause.** That of [AGE-15](age-15-edits-of-the-time-cost-more-each-week.md).

**Fix.** The same.

**Tests.** `--case WEEKS-1`.
