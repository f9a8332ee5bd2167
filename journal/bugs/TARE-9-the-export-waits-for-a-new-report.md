# TARE-9: a change of type waits for a report that began after the last round

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** Another database of the same PostgreSQL has an open transaction that has written. Any open report then holds up a change of type, however new it is, and `--once` fails.
- **Cause:** `has_older_reader` goes by `backend_xmin`, which the oldest writer of the whole server holds back.
- **Fix:** That fix is undone. 0.7.0 does not wait. It came with the fix of PLUG-1.
- **Test:** `--case TARE-9`.
