# PHOTO-3: `reached_depot()` was true while no keeper had the photographs

**How it showed.** After the keeper that had signed was lost and revoked; behind a regional depot, after the keeper was restored; and on
a revoked depot whose photographs no other had.

**Cause.** A receipt was taken back only if the same keeper asked for the value over a direct connection. A depot that was shut out
still counted as its own keeper.

**Fix.** A keeper's receipts are taken back when it is revoked, replaced or given fewer scopes, when its count of starts or its heads
show a restore, directly or in a [statement](prom-3-reached-depot-wrongly-true.md),
and when its question arrives by any path. A node that is shut out is no keeper. So that it can still say true, a keeper
records which other keeper has told it that it has each attachment of its own.

**Tests.** The four cases of PHOTO-3, and `revoked_depot_knows_that_its_attachments_were_copied`.

**Cost.** A question for a value names the keeper that asks, which changes the protocol. A keeper has a record for each attachment that
it wrote itself. After a keeper's restore, its tablets offer again all that they still keep for it.

**What was left.** An attachment that two keepers had signed for was not taken back if both were lost. That is [SYNC-42](sync-42-both-keepers-lost.md).
