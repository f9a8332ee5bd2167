# WARD-1: DROP OWNED lost to a concurrent first grant

**Found by** a model's reading of the code while it fixed GRANT-3.

**How it showed.** One depot ran `DROP OWNED BY ann`, and the other granted her a table on which she had nothing. She kept it.

**Cause.** As for GRANT-3, nothing was written where nothing changed.

**Fix.** It records a [revocation](../revocations.md) on every object that the current role may revoke on.

**Test.** `--case WARD-1`.

**Cost, and what is left.** One cell for each object.
