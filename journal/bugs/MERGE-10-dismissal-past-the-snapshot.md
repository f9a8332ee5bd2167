# MERGE-10: a dismissal erased an update that came after its snapshot

- **Found by:** an independent model-run test of merges.
- **How it showed:** In REPEATABLE READ, `siding.dismiss` also erased a second tablet's update, which no query had shown.
- **Cause:** It read the newest row.
- **Fix:** It reads the transaction's snapshot, if there is one.
- **Test:** `dismissal_erases_an_update_that_came_after_its_snapshot`.
- **Cost:** None.
