# SYNC-600: an urgent value outlives its collected row

A tablet's urgent update goes ahead of its backlog. Another node sees the value and deletes the row. The row is collected without waiting for the tablet, and then the backlog arrives.
The value is now listed as a late write to a deleted row, until it is dismissed. The row does not come back.

**Cause.** The delete erased the cell at its reissued place. Collection covers that place, but not the one where the transaction was committed, so the cell there looks new.

**Option** (not built). The author keeps which of its places it has reissued, and takes a cell for collected if either place is covered.

Seed 1004 of the urgent simulation shows the same symptom. Until it is fixed, `ledger/edits.rs` lets a deleted row list an ended value in runs that collect and have urgent transactions. Open.
