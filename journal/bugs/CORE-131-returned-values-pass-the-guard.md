# CORE-131: `RETURNING` took private values into a row that every node has

- **Found by:** an independent model-run test of LIMIT-4's fix.
- **How it showed:** `WITH s AS (UPDATE t ... RETURNING *) INSERT INTO t SELECT NULL, note FROM s` gave every tablet a scoped note.
- **Cause:** A statement that locks only one table, in one mode, was taken to copy nothing.
- **Fix:** One with two writes is traced too.
- **Test:** `--case CORE-131`.
- **Cost:** A walk through the plan. That was not timed.
