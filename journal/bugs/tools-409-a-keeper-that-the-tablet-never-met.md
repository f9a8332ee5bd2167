# TOOLS-409 to 411: a tablet went on believing a lost keeper's receipts

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The tablet's depot kept no attachments, and passed on the receipts of a keeper behind it. That keeper was revoked. The tablet had the last copies, and said that they were delivered (409). So it did if the keeper was restored (410). And it evicted them unless a client had called `reached_depot()` since the revocation (411).

**Cause.** The fix of [SYNC-42](sync-42-both-keepers-lost.md) noticed only the departure of a depot that had confirmed the tablet's rows, and only in that call. Only a connected keeper tells of its restore.

**Fix.** It notices that of every depot in the roster, as soon as that changes. And an author owes an attachment again when a keeper asks for it through another node.

**Test.** `cases_photos_distant_keepers.py`.

**Cost.** When any depot leaves, every tablet offers once more the attachments that it wrote and still has, and `reached_depot()` is false until a keeper has answered. No bytes move if one has them.
A new keeper's question through a relay that lacks the attachment has the same effect.

**What is left.** Between such a keeper's restore and its question, the tablet cannot know. That is [PROM-3](../../README.md#known-issues).

**TOOLS-435.** A keeper that had been made a tablet before its revocation was passed over. Every node that was ever a full depot now counts (`--case TOOLS-435`).

**TOOLS-434** is the cost above, and is expected to fail: in the sync mode `rows`, the departure of another region's depot leaves `reached_depot()` false. To skip depots that never held the tablet's scopes
would be wrong for a row that has moved to theirs.

**TOOLS-434 is fixed in 0.6.0.** A record now names both signers, so only the loss of one of those makes a file owed again ([Custody follows the file](../custody-follows-the-file.md)).
