# RESYNC-13: a parcel of many scopes took quadratic room

Found by an independent model-run test of resync in 0.4.0.

**How it showed.** One urgent row in each of 3,000 scopes took 570 MB, and went with the backlog.

**Cause.** Each head of a parcel named all the others, so the frame passed its 1 MB and was dropped.

**Fix.** Beyond 128 scopes the heads name only a head in the global scope, which names them all (`sync/src/replica/reissue.rs`).

**Test.** `urgent_transaction_of_3000_scopes_goes_ahead_in_little_memory`.

**Cost**, by reasoning. One more head in the global scope for such a transaction.
