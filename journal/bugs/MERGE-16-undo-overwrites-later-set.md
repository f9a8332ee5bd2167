# MERGE-16: an undo overwrote a later set of a sum

- **Found by:** an independent model-run test of merges.
- **How it showed:** After -30, +10 and a stocktake of 70, undoing the -30 gave 100.
- **Cause:** A sum counted as unchanged if it had the same total.
- **Fix:** One that a client has set since is changed, whatever its total.
- **Test:** `undo_overwrites_a_later_set_of_the_same_total`.
- **Cost:** None.
