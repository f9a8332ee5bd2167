# CREW-11: a salvaged depot and its backup vouched for lost rows

Found by an independent model-run test of sync.

**How it showed.** One bad block took 64 rows from the only depot. After a salvage and a backup, the tablet that had them was safe to wipe.

**Cause.** That of [VAULT-1](vault-1-depots-vouched-for-rows-that-they-had-lost.md).

**Fix.** [A head is no proof of rows](../holes-and-vouchers.md). A depot's revocation and its drop of a scope or a period ask the same vouchers.

**Tests.** `tablet_is_not_safe_while_a_salvaged_depot_and_its_backup_lack_its_rows`.
