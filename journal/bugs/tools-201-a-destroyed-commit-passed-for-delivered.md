# TOOLS-201: a commit that damage had destroyed passed for delivered

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A bad bit took the third of five unsent commits. After the repair `reached_depot(3)` was true.

**Cause.** A salvage lowers what each commit needs to what has survived, or the tablet could never be wiped. Only a restore kept a record of the numbers that may be lost.

**Fix.** A salvage that lists a loss adds the numbers of all unsynced commits to that record. A start that cannot tell whether its last commits are there skips their numbers, as a restore does.

**Test.** `--case TOOLS-201`.

**Cost.** The answer stays false for the saved commits among those too, since the lost record took its number with it. Salvages of earlier releases have left nothing to go by.
