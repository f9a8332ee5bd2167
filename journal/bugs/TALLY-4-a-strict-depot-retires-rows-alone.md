# TALLY-4: a strict depot retires rows without its peers

**Found by** an independent model-run test of each administrative call on a strict node that was cut off.

**How it showed.** A strict head office's required peer was down. `DELETE` got `58000`, but `siding.retire` succeeded and deleted the same rows. strict-mode.md exempts only invites, revocations and changes of scopes.
`siding.set_depot_retention` and `siding.set_copies` succeeded too.

**Cause** (read). `retire_period` calls `skip_gate` (`tables/src/database/retiring.rs`), which is meant "for the node's own housekeeping, never for a client's write".

**Fix.** Each period's deletes pass the gate, with the time-out of any other commit. `siding.set_depot_retention` and `siding.set_copies` still wait for no peer.

**Test.** `strict_depot_refuses_to_retire_rows_without_its_peers`.
