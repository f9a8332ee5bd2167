# RESYNC-14: a parcel that was too large took others with it

A lead of the independent model-run test of resync in 0.4.0.

**How it showed.** An offline tablet committed 1.2 MB urgently, and then 23 alarms. Two of the alarms came only with the backlog.

**Cause.** Beyond eight transactions, neighbours share a parcel. Its size is known only once it is encoded, and one of over 1 MB was dropped whole.

**Fix.** Its transactions are then packed one by one (`sync/src/replica/packer.rs`).

**Test.** `urgent_transaction_that_is_too_large_keeps_no_other_behind`.

**Cost**, by reasoning. Those transactions are packed a second time.
