# PLAN-1: a volatile subquery under `IN` ran again after a wait

- **Found by:** an independent model-run comparison of plans with PostgreSQL.
- **How it showed:** `UPDATE ... WHERE id IN (SELECT * FROM take())` waited for a lock, took a second job from the queue, and updated no row.
- **Cause:** The list had become a join. The recheck kept the condition, whose own subquery had not yet run.
- **Fix:** In a statement that writes or locks, such a list is a query of `WITH`. The join and the recheck read its kept rows. A list that locks rows had the same fault under `SKIP LOCKED`, and is kept too.
- **Test:** `--case PLAN-1`.
- **Not chosen:** To leave it a condition would scan the whole table for each job that a queue hands out.
- **Cost:** The list's rows are kept until the statement ends.
