# TOOLS-23: a restored node that was paused or revoked waited for ever

**Found by** an independent model-run test of the fixes for readiness and receipts.

**How it shows.** It refused logins beside its running depot.

**Cause.** REGION-4's wait took no account of a node that cannot sync.

**Fix.** A restored node ends its pause, as a joining one does. One that is shut out does not wait.

**Test.** `cases_restored_waits.py`.

**Cost.** A backup's pause holds only with `--skip-absent-peers`.
