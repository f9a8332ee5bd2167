# SIGNAL-1: a reassigned tablet can show no scope at all

- **Found by:** the model-run [check of the promises for 0.6.0](../promise-checks-0.6.md).
- **How it shows:** Rows move between regions, and `set_scopes` gives a tablet another region. Its queries then find no row of either.
  That lasted 1 to 3 s in three runs. In a fourth its links failed just then, and it was still empty 40 s later, when the load ended. Each tablet had its scopes in the end.
- **Cause:** if the new copy had moved rows that might lack the tablet's writes, the old scopes were hidden before the merge, since only hiding them told a depot which writes to clear.
- **Fix:** the tablet [announces the hand-over](../reassigning.md) without hiding anything. Only a disk that is too small still makes the old scopes go first.
- **Test:** `--case SIGNAL-1`. The first two small cases passed without the fix, because they edited the moved row, and forwarding that edit writes a clearance. It takes a write of another row, after the move.
