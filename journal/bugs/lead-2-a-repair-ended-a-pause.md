# LEAD-2: a repair ended a pause

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed.** A paused tablet that had to mend itself stayed in the mode `rows` until its next start.

**Cause.** A node that takes no login without its peers lifts its pause, and nothing put it back.

**Fix.** After a repair it does so once it answers. A restored node goes on syncing, since its pause is only that of the backup.

**Test.** `--case LEAD-2`.

**Cost.** The salvaged commits wait for the end of the pause, as they would have.
