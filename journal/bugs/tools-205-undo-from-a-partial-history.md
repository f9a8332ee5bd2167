# TOOLS-205 to 207, CORE-210: undo took back a part of a transaction

**Found by** two independent model-run tests, of the operator's tools and of the core.

**How it showed.** Undo returned with no error, and left rows wrong, on a depot that was promoted after the transaction (205, CORE-210), restored or seeded (206), or mended (207).
Half of a mass delete stayed deleted, and the sound depot then took the transaction for undone.

**Cause.** A step of the history said whether it had all that had changed on its node, which is what the feed asks. Undo took that for all that its transactions had done.

**Fix.** A step also says whether it may lack parts of those: its node did not show every scope, it came with a live set whose horizon was past the node's head, a copy lost one of its pages, or its entries of a scope were removed.
Undo then refuses. No depot may have more of a mass delete, so that is undone with a warning, and a record lets any other depot put back the rows that are left.

**Tests.** `cases_undo_partial_histories.py` and `--case CORE-210`.

**Cost.** A byte in each step. A promoted depot refuses even the earlier transactions that lay wholly in its old scopes, and a restored one all that it caught up with beside a collection.

**Limits.** Steps of 0.4.0 count as whole. The second undo of a mass delete puts back only deleted rows, and not the updates that the first depot lacked.

**In 0.6.0** a depot that knows a mass delete only in part refuses to undo it, so it leaves no inserted row. `siding.undelete` brings back what each depot knows ([exact-undo.md](../exact-undo.md)).
