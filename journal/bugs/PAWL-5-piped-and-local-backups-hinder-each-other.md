# PAWL-5: a backup into a pipe and a local one hinder each other

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** (a) A backup into a slow pipe is sent whole, and then fails because a local one has overtaken it. So a backup to another site that takes longer than the time between two local ones never succeeds. (b) If the pipe stalls within about its last 100 kB, every other backup of the node hangs, with no message, until it moves. On 0.7.0 neither happens.

**Cause.** Read, and the control agrees. `answer` (`node/src/backup.rs`) takes the lock of `LatestBackup` and checks the order for every backup, before `keep` tells whether it counts, and holds the lock while `keep` waits for the client. One into a pipe never counts as the latest, and replaces nothing that does.

**Fix.** The command tells the node that it writes to a pipe, and such a backup takes no part in the order.

**Tests.** `--case PAWL-5`. The controls are in `cases_safety_backups_into_a_slow_pipe.py`.
