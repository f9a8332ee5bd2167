# USHER-9: a later grant on a depot of 0.7.0 does nothing on upgraded nodes

**Found by** an independent model-run test of the changes of rights.

**How it showed.** A revocation on a table beat a concurrent grant on its column, both on depots of 0.8.0. A third depot, of 0.7.0, heard of both and then granted the column again. The call succeeded, and the upgraded
nodes still refused the role. The manual says that such a grant works as usual. A fleet of only 0.7.0 never revoked it (GRANT-16).

**Cause.** 0.7.0 takes the first grant to be in force (WARD-3), and writes nothing for a repeated one. Granting on an upgraded depot mends it.

**Fix.** Nothing of that grant reaches the upgraded nodes, so the older depot must learn first that the privilege is gone. A full depot now [echoes](../revocations.md#echoes) the outcome in the form that 0.7.0 reads.

**Tests.** `--case USHER-9`, and its control in `cases_roles_concurrent_options.py`.
