# OFFICE-12: an earlier snapshot found a table empty once it was made local

- **Found by:** an independent model-run test of a head office's work.
- **How it showed:** A REPEATABLE READ transaction read no rows after another session's `set_replication('queue', 'local')`.
- **Cause:** A local table admits only rows with local ids, which the snapshot lacks. The change did not count as one that the snapshot's rows do not fit.
- **Fix:** It does, so the reader takes its snapshot's schema, as after a rewrite.
- **Test:** `--case OFFICE-12`.
