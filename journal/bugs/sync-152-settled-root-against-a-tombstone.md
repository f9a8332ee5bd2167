# SYNC-152: two depots repaired each other in vain over a deleted row whose insert had been settled

**How it showed.** In seed 31002127 of `settled_late`, two depots ended with the same heads and the same rows, but different fingerprints. Every audit began a repair that changed nothing.

**Cause.** One depot had settled a strict copy of an insert, and the author's own announcement was collected before it got there. Such an adopted root must stay, so the deleted row is in its fingerprint.
The other depot still had the row as a tombstone, with the author's root. That beats the adopted one, but repair sends a tombstone only if it has an item at a place that differs, and this one had none. This lasted until the tombstone was collected, which can wait for an absent tablet.

**Fix.** A tombstone's root gives way to an adopted one that a repair brings (`yield_to_adopted_root` in `store/src/gc/live_set.rs`). The row ends as it would have after the collection.

At first it always gave way. Where the same repair also took the tombstone to the peer, the two then swapped roots for ever (seed 31011164). It now does only if the two fragments have no place in common.

**Test.** `a_tombstone_agrees_with_a_settled_root_that_must_stay`. It cost nothing.
