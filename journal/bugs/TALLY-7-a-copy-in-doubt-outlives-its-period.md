# TALLY-7: a copy in doubt cannot be settled once its depot has dropped a period

**Found by** an independent model-run test of strict mode beside ageing.

**How it showed.** A strict tablet's commit got `08007`, and the tablet was destroyed and revoked. Its regional depot had the only copy, in `siding.in_doubt`. Seven weeks later, under `siding.set_depot_retention`, that depot had dropped
the period of one of its rows. `siding.settle` then failed with `58000`, "this node may not write to the row's scope", so the transaction's other rows were lost too. Lifting the limit did not help, since a dropped period does not come back.
strict-mode.md says that the copy "stays until you decide".

**Cause** (read; the control agrees). Neither the head office's step (`sql/src/ageing.rs`) nor the depot's drop (`net/src/fleet/leaving.rs`) asks about copies in doubt, as `Safety::risk_to_node` does for a wipe or a revocation.
`commit_prepared` can write only scopes that the node holds. It failed in the same way once after `siding.set_scopes` had taken a scope from the depot.

**Fix.** No period is safe to drop while a copy in doubt writes one that is due to go (`Safety::risk_to_heads`). The period lingers, and so can still be written. We first meant to go by the heads that are asked about, but a period whose only write is in doubt has none.

**Cost.** That node keeps all of its past periods until the copy is settled.

**What is left.** A copy that was set aside as interrupted holds nothing up, since every crash of a strict node leaves one. Nor does a period that a tablet has already hidden. A scope that `siding.set_scopes` has taken can be given back, as the manual says.

**Test.** `copy_in_doubt_can_be_settled_after_its_period_was_due_to_be_dropped`.
