# TOOLS-140: undo skips a quiet value that recurs

**Found by** an independent model-run test of the last fixes.

**How it shows.** An offline tablet sets a `quiet` column to a value that the row once had, and then to another. Undoing the second gives the depot's value, and not the first.

**Cause.** Any old value in the row's history was accepted, and not only one that a concurrent write had replaced.

**Fix.** The trace has the time of the replaced write too. Only a later update can have replaced that.

**Test.** `--case TOOLS-140`.

**Cost.** 8 more bytes in each update of a `quiet` column. A concurrent writer's slow clock can cause a refusal.
