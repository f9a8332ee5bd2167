# SYNC-900: a tablet waits for a position that no head names any more

**How it shows.** A tablet holds all of its full depot's batches back for good, for a doubt about a move. A regional depot's tables stay in doubt until it restarts. Seed 300214 of the urgent runs found it.

**Cause.** A forwarder's head names the positions that it copied from. Once it writes in that scope itself, its own position stands for those, and it drops them. But the index of borders only ever added names,
those of stored heads and of every staged step. A depot that had seen only the later head, or had restarted since, left the position out of its next clearance. That lists the 96 newest lanes besides, so small fleets hid it.

**Fix.** A position is named for as long as some lane's newest head names it (`store/src/borders/namers.rs`). Never dropping a name would do too, but a depot's heads would grow without bound.

The two seeds in [relays.md](../relays.md#what-the-simulation-found) ended in the same way. They no longer take that path, so nothing proves that this was their cause.

**Test.** `nobody_waits_for_a_position_that_its_forwarder_has_stopped_naming`.
