# CORE-107: an undo took back half of a transfer

- **Found by:** an independent model-run test of the core.
- **How it showed:** An offline tablet set one of two sums after the depot's transfer. The undo left that sum alone, although the transfer still counted on top of the set.
- **Cause:** The fix of MERGE-16 took any later set to have seen the addition.
- **Fix:** The undo fails with `55000` if another writer's later set has missed the addition. A set writes a receipt of the tallies that it saw.
- **What failed:** The first fix went by the total that the set saw. It refused when the missed addition was somebody else's, and took missed additions that came to zero for seen. A set of 0.4.0 has no receipt, and is still judged so.
- **Test:** `--case CORE-107`.
- **Cost:** Each set of a sum writes one more cell, with 16 bytes for each tally of the row.
- **The rest, reproduced** after an upgrade from 0.4.0: `undo_misses_no_addition_that_a_set_of_0_4_0_had_not_seen` is expected to fail.

**In 0.6.0** an undo refuses an addition if another node's set with no receipt may have followed it ([earlier-releases.md](../earlier-releases.md)).
