# CORE-104: an undo split a `together` group

- **Found by:** an independent model-run test of the core.
- **How it showed:** An undo put a verdict back and kept a later reason, in a row that had been restored or that its own transaction had written.
- **Cause:** Such a row is judged by its values, and each column was judged alone.
- **Fix:** A column stays if any other of its group has changed.
- **Test:** `--case CORE-104`.
- **Cost:** An undo compares each pair of a group's columns. That was not timed.
