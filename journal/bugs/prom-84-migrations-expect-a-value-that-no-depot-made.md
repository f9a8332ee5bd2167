# PROM-84: the random migrations expect a listed value that no depot could have made

**How it showed.** `siding-lab migrations --seed 600029 --runs 1` fails: item 20 is listed with another value of `c3` than PostgreSQL's. CI does not run that seed.

**Cause.** The node is right. A depot rewrote `c3` with `concat(c3, '/', c4)` while a tablet's update of `c4` was on its way. The row is listed, with the `c4` that the tablet wrote and the `c3` that the depot made from the older one.
PostgreSQL had the update first. The ledger takes PostgreSQL's result for what the depot stored (`rewritten_by` in `lab/src/migrations/ledger.rs`), and a second rewrite, by a depot that lacked the row, made it compare the two.

**What was done.** Nothing. The ledger should not compare a cell that was made from a late write.
