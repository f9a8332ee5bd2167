# SIGNAL-1 (open): a reassigned tablet can show no scope at all

- **Found by:** the model-run [check of the promises for 0.6.0](../promise-checks-0.6.md).
- **How it shows:** Rows move between regions, and `set_scopes` gives a tablet another region. Its queries then find no row of either.
  That lasted 1 to 3 s in three runs. In a fourth its links failed just then, and it was still empty 40 s later, when the load ended. Each tablet had its scopes in the end.
- **Likely cause, by reading:** if the new copy has moved rows that may lack the tablet's writes, the old scopes [give way](../reassigning.md) before the merge.
  The tablet then needs a depot's answer, and stays empty for as long as it gets none. No log line confirms that this path was taken.
- **Test:** `scripts/promises regional --seed 9007 --lose depots --roaming` failed D111, as did three other seeds. There is no small case yet.
  Two were tried, and passed: an offline edit of a row that moves to the new region, with one full depot, and with a regional depot for each region.
