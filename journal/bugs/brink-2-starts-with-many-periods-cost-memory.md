# BRINK-2: with ageing, each start of a crew's tablet costs every node memory

**Found by** an independent model-run test of the limits.

**How it showed.** A new tablet with 1,248 rows took 810 MB for its first copy.

**Cause.** Every dependency of every head is in memory, and one run had 104 x 103 of them.

**Fix.** The region is its periods' hub. [What periods cost](../period-costs.md) has the rule.

**Tests.** `--case BRINK-2`.

**What is left.** Heads that 0.7.0 wrote stay as large as they are.
