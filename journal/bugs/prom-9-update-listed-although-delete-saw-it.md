# PROM-9: an update was listed although the delete had seen it

**How it showed.** A peer's update arrived after `SELECT ... FOR UPDATE`. The transaction read the row again and deleted it, and the update was listed.

**Cause.** The fix of SCHEMA-1 counted as seen only the version that was locked first.

**Fix.** A later FOR UPDATE, or the DELETE's RETURNING, counts too if it reads every column that has changed. Locking the key alone does not.

**Tests.** The two cases of PROM-9. It cost nothing.

**What is left.** A plain SELECT between the lock and the delete does not count, so the update is then listed though it was read.
`delete_after_for_update_lists_an_update_that_it_selected` is expected to fail.
