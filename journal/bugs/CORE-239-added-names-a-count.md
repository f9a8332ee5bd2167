# CORE-239: `_added` named a count, and not the amount

- **Found by:** an independent model-run test of the fixes of undo and sums.
- **How it showed:** A deleted row had a late set and a late addition, which was shown as `qty (2)`. `_added` said `qty`.
- **Cause:** It was made before the names were made distinct.
- **Fix:** It is made from those names.
- **Test:** `--case CORE-239`.
- **Cost:** None.
