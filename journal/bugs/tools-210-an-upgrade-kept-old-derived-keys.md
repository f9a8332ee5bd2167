# TOOLS-210: an upgrade kept the derived keys of 0.4.0

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an upgrade from 0.4.0, `siding.check()` missed an index entry of a row under a local scope parent.

**Cause.** That upgrade derived nothing anew, although fixes since have added derived keys.

**Fix.** Every upgrade derives them all, as the manual says. The switch for each format is gone, since any later fix could outdate it.

**Test.** `--case TOOLS-210`, with 0.4.0's binary.

**Cost.** An upgrade from 0.4.0 now takes as long as `siding.check()`, and needs as much free space as the database takes.
