# YARD-9: a settled transaction counts as the depot's own, so a drop keeps nothing of it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A strict tablet gets `08007` and is destroyed. The depot settles the transaction. `_written_by`, and `written_by` in the conflicts and lost updates, name the depot. `DROP TABLE` then keeps nothing in `siding.removed`. If the tablet delivers the same transaction, it is named, and the row is kept.

**Cause.** Read, and the control agrees. The cells are adopted into the depot's own lane (`sync/src/strict/prepared.rs:468`), and nothing records their writer. So they seem to pass for its own writes, which a drop need not keep (`tables/src/conflicts/removals/keeper.rs:198`).

**Open.**

**Tests.** `--case YARD-9`: `drop_keeps_nothing_of_a_tablets_settled_transaction`. Controls: `drop_keeps_a_strict_transaction_that_its_tablet_has_delivered`.
