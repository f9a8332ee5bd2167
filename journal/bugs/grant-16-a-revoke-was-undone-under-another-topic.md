# GRANT-16: a REVOKE was undone under another topic

**Found by** an independent model-run test of roles.

**How it showed.** One depot revoked a privilege on a table. The other granted it on a column, or gave the table to the grantor. After the merge the role read the table.

**Cause.** Only statements with the same place and grantor met.

**Fix.** A revocation [covers](../revocations.md) the table's columns and every grantor.

**Test.** `--case GRANT-16`.

**Cost, and what is left.** Nodes of 0.7.0 do not follow it ([WARD-3](ward-3-a-node-of-0-7-0-misses-a-wider-revoke.md)).
