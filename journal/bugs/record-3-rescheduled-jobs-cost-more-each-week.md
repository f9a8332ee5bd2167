# RECORD-3: rows that change their dates and regions cost more each week

**Found by** an independent model-run check of a record of clients' requests.

**How it showed.** A tablet's return after five weeks took 21 to 37 s of CPU for 625 small transactions.

**Cause.** Records of moves multiply by pairs of periods, and the tablet tried each doubt against every held head.

**Fix.** Later dates move nothing, and held heads are indexed by scope. The tablet's return after five weeks receives 0.6 MB, where it had received 4.7.

**Tests.** `--case RECORD-3`.

**What is left.** Earlier dates and changes of region still make records for each pair of periods, so the cost still grows ([SEASON-103](SEASON-103-backdated-and-moved-rows-cost-more-each-week.md)).
