# DRIVER-20: a renamed column left stale lexemes

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** An UPDATE succeeded and kept the old words, where it had failed with `42703`.

**Cause.** The fix of SUSPECT-5 skipped the trigger, and so its check of the names.

**Fix.** It runs if any of its names is no column.

**Tests.** `--case DRIVER-20`.

**Cost.** None that was noticed.
