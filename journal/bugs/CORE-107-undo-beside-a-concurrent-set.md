# CORE-107: an undo took back half of a transfer

- **Found by:** an independent model-run test of the core.
- **How it showed:** An offline tablet set one of two sums after the depot's transfer. The undo left that sum alone, although the transfer still counted on top of the set.
- **Cause:** The fix of MERGE-16 took any later set to have seen the addition.
- **Fix:** A set records only the total that it saw, and not whose additions. So the undo fails with `55000` if another writer's later set has missed any.
- **Test:** `--case CORE-107`.
- **Cost:** It also refuses if what the set missed was somebody else's. Missed additions that come to zero still look seen.
