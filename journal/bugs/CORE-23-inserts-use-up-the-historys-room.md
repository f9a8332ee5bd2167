# CORE-23: a large insert made a small update in its transaction fail

- **Found by:** an independent model-run test of LEFT-1's fix.
- **How it showed:** With `--history-mb 1`, 400,000 inserts and 4,000 small updates in one transaction gave `53100`. In two they committed.
- **Cause:** The entries of inserts, which may be left out, used up the allowance of those without which the commit fails.
- **Fix:** The latter have a count of their own. Inserts do not count towards it even where they share a page, and get no entries once the step is past its allowance.
- **Test:** `cases_history_room.py`.
- **Cost:** Such a step can come to twice its allowance, and so push more of the older history out.
- **Left open:** a backfill or a cutting `ALTER TYPE` whose old values alone do not fit still fails with `53100`.
