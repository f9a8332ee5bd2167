# CLASH-16: a value that passed `LOCK TABLE` was overwritten unlisted

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** It took another session's commit between the merge and the transaction's first use of the table.
- **Cause:** That commit moves the transaction's snapshot on, and late writes were counted from the later of the lock and the first use.
- **Fix:** An `UPDATE` or `DELETE` counts from the lock. A migration still counts from its first read, so that a constraint is checked against all that it can see.
- **Test:** `--case CLASH-16`.
