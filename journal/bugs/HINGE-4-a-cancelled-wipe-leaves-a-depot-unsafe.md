# HINGE-4: after a cancelled forced wipe, the depot says that it is not safe

**Found by** an independent model-run test of the late fixes for releases, attachments, wipes and cramped disks.

**How it showed.** Two depots both had a deleted photograph. A forced wipe of one hit a `statement_timeout` of 2 s, and revoked nothing. `is_safe()` there was then false, and still was after the depot had taken writes again, 60 s later. In 0.7.0 the wipe goes ahead.

**Cause.** Read. Since the fix of TOKEN-1, the halted depot takes its rowless files into custody (`hand_over_rowless`), and since that of TOKEN-2 it can stay in the fleet. Nothing clears `Chores::handed_over`, so those files wait for two other copies.

**Open.**

**Tests.** `--case HINGE-4`. The control is in `cases_safety_cancelled_wipes.py`.
