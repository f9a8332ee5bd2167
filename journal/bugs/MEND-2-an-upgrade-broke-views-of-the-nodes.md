# MEND-2: an upgrade broke views of `siding.nodes` again

**Found by** a model-run check of earlier releases.

**How it showed.** `SELECT *` views of 0.6.0 and earlier failed with `42P17` under 0.7.0.

**Cause.** `delivered_through` was added to the relation, and not to the list of later columns. Three cases showed that, but they were run only by hand.

**Fix.** It is on the list. One case makes a view of every built-in relation on the previous release, and compares its columns after the upgrade, so the next column cannot be forgotten. CI now builds every earlier release, and runs the cases that need one.

**Tests.** `--case MEND-2`, `--case OPS-6`.

**Cost.** About three minutes of CI.
