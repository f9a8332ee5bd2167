# YARD-9: a settled transaction counts as the depot's own, so a drop keeps nothing of it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A strict tablet gets `08007` and is destroyed. The depot settles the transaction. `_written_by`, and `written_by` in the conflicts and lost updates, name the depot. `DROP TABLE` then keeps nothing in `siding.removed`. If the tablet delivers the same transaction, it is named, and the row is kept.

**Cause.** Read, and the control agrees. The cells are adopted into the depot's own lane (`sync/src/strict/prepared.rs:468`), and nothing records their writer. So they seem to pass for its own writes, which a drop need not keep (`tables/src/conflicts/removals/keeper.rs:198`).

**Fix.** The drop is in [the other page](YARD-9-a-drop-kept-nothing-of-a-settled-transaction.md). For the name, a writer sends its author's nonce with the request to store (`PrepareAs`, level 2), and the commit that settles adds that origin to each row's list of authors, as a move does. A row that only said "this writer is that node" would have needed no message, but nothing could have proved it.

**Cost.** About 10 bytes for each strict commit, and 40 for each settled row whose scope has no head of that writer.

**What is left.** A copy from a writer of 0.7.0, or on a peer of 0.7.0, still names the depot. So does a settled delete.

**Tests.** `--case YARD-9`: `drop_keeps_nothing_of_a_tablets_settled_transaction`. Controls: `drop_keeps_a_strict_transaction_that_its_tablet_has_delivered`.
