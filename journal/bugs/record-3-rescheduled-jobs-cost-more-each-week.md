# RECORD-3: rows that change their dates and regions cost more each week

**Found by** an independent model-run check of a record of clients' requests.

**How it showed.** A tablet's return after five weeks took 21 to 37 s of CPU for 625 small transactions.

**Cause.** Records of moves multiply by pairs of periods, and the tablet tried each doubt against every held head.

**Fix.** Later dates move nothing, and held heads are indexed by scope. [What periods cost](../period-costs.md) has the figures.

**Tests.** `--case RECORD-3`.

**What is left.** Earlier dates and changes of region still make records for each pair of periods.
