# PLAN-3: many indexed subqueries ran out of memory

- **Found by:** an independent model-run comparison of plans with PostgreSQL.
- **How it showed:** Sixteen subqueries over 900,000 indexed rows failed with `53200` under a cache of 256 MB.
- **Cause:** Each chose a hash table with no regard to the others.
- **Fix:** A statement's subqueries hash at most two million rows where an index would serve. The limit is fixed, since plans must not depend on the node.
- **Test:** `--case PLAN-3`.
- **Cost:** The further subqueries, and any over a larger table, seek for each row, as in 0.6.0.
