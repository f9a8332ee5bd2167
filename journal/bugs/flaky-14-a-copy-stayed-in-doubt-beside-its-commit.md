# FLAKY-14: a copy stayed in doubt although its commit had arrived

**Found by** a run of the cases on a busy machine.

**How it showed.** In `folders_of_0_4_0`, the head office showed a strict node's row, and a minute later still listed its transaction in `siding.in_doubt`.

**Cause.** A writer whose folder is a copy says that it has forgotten the outcome. Its peer then syncs with it, and looks once whether the transaction has come. It took the snapshot for that look first, and asked second whether the sync was done. If the sync ended in between, it judged by a snapshot without the row. The copy then stayed until the next connection. Nothing was lost.

**Failed attempts.** 440 runs of those steps did not repeat it, some with pauses and some on one core. A round that leaves out a scope was the wrong guess.

**Fix** (`sync/src/strict/participant.rs`). The peer asks first, and then takes the snapshot.

**Tests.** That case. No test in CI forces the race, which needs a thread to stall between two lines. With a temporary sleep there, the copy stayed in 5 runs of 8 before the fix, and in none of 8 after it.

**Cost.** None.
