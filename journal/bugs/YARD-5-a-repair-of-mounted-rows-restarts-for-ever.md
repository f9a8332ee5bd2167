# YARD-5: if `rows` is a mount point, the repair of one bad block restarts the node for ever

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A tablet that still works meets its depot, and begins to repair itself. It then restarts twice a second with "Device or resource busy", takes no login, and hints at freeing space. VAULT-2 is the same for an upgrade, in other code.

**Cause.** Read, and the log agrees. `CONDEMNED` is written first, and each start then fails to rename `rows` (`store/src/repair/salvage.rs:102`). Nothing gives the attempt up.

**Open.**

**Tests.** `--case YARD-5`: `repair_of_rows_that_are_a_mount_point_restarts_the_node_for_ever`. Controls: `repair_passes_if_the_whole_folder_is_a_mount_point`.
