# TOOLS-304: a keeper with other scopes was not spared

**Found by** an independent model-run test of the fix of TOOLS-235.

**How it showed.** The old depot was given other scopes while its successor was fetching from it. Its revocation then succeeded, and 30 photographs were lost.

**Cause.** That fix went by the depot's scopes in place of its answers. A depot that has given up a scope still has the attachments.

**Fix.** Either counts: that it has the scope, or that it has offered or been asked for the attachment.

**Tests.** `--case TOOLS-304`.

**Cost.** Such a revocation waits for the transfer, or needs `force`.

**Second fix.** If both depots synced only rows, nothing was asked or offered, and the revocation still succeeded. Every scope that the depot has ever held now counts.
