# TOOLS-102: a revocation waited in a held batch

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A restored depot let a revoked tablet read and write, although a mate had brought the revocation back.

**Cause.** It came in one batch with half of a later transaction, and all of that batch was held back.

**Fix.** A depot refuses an invite that a held batch revokes. The statement is signed and reviewed like any other.

**Tests.** `restored_depot_serves_a_tablet_whose_revocation_is_in_a_held_batch`.

**Cost.** If only the revoked node has the other half, the batch needs a release.

**Later fix.** `siding.revoke` did not know a node that had joined after the backup, until the batch was applied. It now revokes the invite that the batch names.
