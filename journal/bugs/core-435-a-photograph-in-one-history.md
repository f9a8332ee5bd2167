# CORE-435: a photograph that is only in one keeper's history goes with that keeper

**Found by** an independent model-run test of undo.

**How it shows.** A row is deleted before its photograph is delivered. One keeper then fetches that for its history, and is revoked without force. Its successor's undo never gets the bytes.

**Cause.** Only the keeper that is offered such a photograph fetches it. No row refers to it, so the successor does not miss it.

**Not fixed.** Every keeper would have to look for the values of its history. That was not tried.

**Test.** `--case CORE-435` is expected to fail.

**Fixed in 0.6.0** ([Custody follows the file](../custody-follows-the-file.md)), and the case passes. The author goes on offering the file until it is safe, a keeper that leaves or gives up the scope hands it over, and an undo asks for it by its old name.
