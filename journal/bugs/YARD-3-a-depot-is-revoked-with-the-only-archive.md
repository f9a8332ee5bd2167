# YARD-3: a full depot is revoked with the only copy of an archived lost update

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A tablet's value loses while the second full depot is away. After 31 days the head office archives the entry. `siding.revoke('office')` on a regional depot succeeds with no `force`. The second full depot returns, and no node lists the value. (If it had the entry before it left, it keeps it.)

**Cause.** Read, and the control agrees. A claim has only the tables that are `is_work` (`net/src/fleet/safety/claim.rs:107`, `crdt/src/ids.rs:29`), and the archive, table 28, is not one. The regional depots vouch for the stubs. By reading, the originals of a cast (table 59) are left out too.

**Open.**

**Tests.** `--case YARD-3`: `depot_is_revoked_with_the_only_copy_of_an_archived_lost_update`. Controls: `archived_lost_update_outlasts_its_depot_on_a_connected_one`.
