# TOOLS-300: a retired tablet's photographs went with the old depot

**Found by** an independent model-run test of the guard for the last keeper.

**How it showed.** A tablet took 30 photographs after a new depot had joined, delivered them to the old one and was revoked. The new depot had none, and revoked the old one.

**Cause.** The guard left later attachments to their authors, even revoked ones.

**Fix.** It leaves one to its author only if that is still a member after the revocation.

**Tests.** `--case TOOLS-300`.

**Cost.** Such a revocation waits for the transfer, or needs `force`. The status still warns only of earlier attachments.
