# PROM-301: an ordinary delete is listed as a late one (open)

**How it showed.** In seed 206 of `crossed.py --forks` at 92f18315, a table had been given scopes and had lost them again. A row that was inserted afterwards was deleted by a regional depot. Two other nodes had open
updates of it, and committed them 1.1 and 1.6 s later, while tombstones were collected every 200 ms. Every node then listed both values, but as `schema` with `"_deleted": true`, and not as `update_delete`. Nothing was lost.

**Cause.** By reading, and not proven. No copy of that row was made, so its mark most likely came from `mark_unseen_delete` in `store/src/gc/live_set.rs`. That goes by one record for the whole table, which the earlier
move of closed rows had left. Why it took the delete for one that the collector had not seen is not known. The logs show repairs between nodes with equal heads at that time.

**Tried.** A tablet committed an open update after the depot had collected the row, once while connected and once before a restart. Both were listed rightly, so there is no case.
