# SHUNT-1: a late delete that had lost to another took additions off a living row

- **Found by:** a model-run check of [claims](../claims.md), by reading, after SHUNT-2 had shown how marks travel.
- **How it showed:** Two restored tablets deleted a row that had since got its first scope, and met each other. The earlier deleter then reached a depot, and the other did not.
  The row lived on with a sum of 3 in place of 123, and no entry had the additions. 0.5.0 gave 0 in the same steps, in the tablet's own scope.
- **Cause:** A row keeps only its latest delete. The beaten one left its marks, which its author claimed, and those ended the tallies of the successor.
- **Fix:** If the old row has a client's delete that is not forwarded, a mark is forwarded only with a value of its own transaction. One that is left out can only leave an entry too many.
- **Since 0.7.0** the claim [says that its author has deleted the row](../accounts.md), so the delete is applied and that guess is gone.
- **Test:** `--case SHUNT-1`.
