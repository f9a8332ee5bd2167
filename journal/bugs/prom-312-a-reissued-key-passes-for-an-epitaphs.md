# PROM-312: a reissued edit of a key passes for an epitaph's

**How it showed.** At 9eb10fe4, seed 556075 of the simulation of urgent moves listed a lost update that had been replaced. A tablet had changed a row's key urgently. That was replaced, and the row was deleted and collected.
A late write gave the row an epitaph. Then the tablet was restored, and sent its transaction ahead again.

**Cause.** A repeated write of a collected row is dropped if its author's head covers it. But an epitaph repeats the row's key on purpose, so once a row had one, every cell of a key column was let through.

**Fix.** No epitaph is reissued, so a cell at a reissuer's dot is not taken for one (`AnnouncedKey` in `crdt/src/rootless.rs`). The sieve and a depot's record of last writes now share that rule.

**Test.** `a_restored_tablets_parcel_lists_no_replaced_key_of_a_collected_row`.
