# SYNC-222: half of a transaction in a hidden scope overtook

**How it showed.** A tablet wrote two rows that had moved from scope a to b, and a depot overwrote one of them. The tablet then hid b. A mate held its batch back, for the rest of the depot's transaction,
and was sent the tablet's as an early one. It showed that write in one row, and the value from before it in the other. The simulation found it, in the runs that found [SYNC-221](sync-221-root-made-up-in-a-hidden-scope.md).

**Cause.** A transaction may go early if the peer has every other cell of its rows (`store/src/write/outbox.rs`). That looks at the cells that are shown, so it missed the overwrite.
A row with no other fragment counts as collected, which kept most such transactions back.

**Fix.** A transaction that wrote in a hidden scope never goes early, like one in a scope that was dropped.

**Test.** `what_is_left_of_a_transaction_in_a_hidden_scope_does_not_overtake`.

**Cost.** Such a transaction waits with the batch that is held back.
