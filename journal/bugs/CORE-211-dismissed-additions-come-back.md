# CORE-211: dismissed additions were listed again

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** A depot dismissed -12, and an offline tablet later dismissed the -5 that it knew of. Every node then listed -7.
- **Cause:** The later dismissal won.
- **Fix:** All dismissals under one set have one version, and begin with the number of additions that they knew of. So the one that knew more wins. That takes a new cell, since one of 0.4.0 would beat it.
- **Test:** `--case CORE-211`.
- **Cost:** 9 more bytes. Of two dismissals that knew different additions, one is still listed again.
