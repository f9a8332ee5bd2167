# TOOLS-120: waiting nodes waited for each other

**Found by** an independent model-run test of the fixes for restored nodes.

**How it showed.** Two depots that were moved to new disks, each with its own tablets, refused logins for good. So did a restored depot and the first tablet of a new scope.

**Cause.** TOOLS-26's fix. A waiting peer stood only for itself until it had caught up in all its scopes.

**Fix.** It says in which scopes it has caught up, and stands for all holders of those.

**Tests.** The cases in `cases_restored_mutual_waits.py`.

**Cost.** A notice and a round trip for each such scope that two nodes share. That was not measured.
