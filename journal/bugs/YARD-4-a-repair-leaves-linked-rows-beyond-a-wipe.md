# YARD-4: a repair leaves the old database behind a linked `rows`, where no wipe reaches it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A tablet's `rows` is a link, and it repairs itself. The new database is silently on the data folder's disk. After `wipe => true` the whole old one, 3 MB, is still where the link led. VAULT-3 is the same for an upgrade, in other code.

**Cause.** Seen in the folder. The repair renames the link to `damaged` and then `salvaged-1` (`store/src/repair/salvage.rs:102`, `:494`), and a wipe follows only four names (`node/src/wiping.rs:18`).

**Open.**

**Tests.** `--case YARD-4`: `repair_leaves_linked_rows_where_no_wipe_reaches_them`. Controls: `wipe_erases_linked_rows_that_were_never_repaired`.
