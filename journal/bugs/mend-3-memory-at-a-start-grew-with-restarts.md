# MEND-3: a depot's memory at a start grew with its earlier restarts

**Found by** an independent model-run test of upgrades and limits.

**How it showed.** A lone depot with 2,560 rows in 512 scopes took 697 MB to start, after eight runs whose transactions each crossed 128 scopes.

**Cause.** Each run leaves heads that name one another, here half a million times. Two indexes had an entry in memory for each of those, about 150 bytes together, although no row had ever moved.

**Fix.** What heads name is kept once, in a sorted list for each head, at 24 bytes an entry. A scope gets its border only when some head or change speaks of a move out of it, and that is then filled from the lists.
Until then a commit that names the scope has no border to copy either. The start takes 206 MB.

**Tests.** `--case MEND-3`. The simulation's runs with moves open borders late all the time.

**What is left.** Those 24 bytes still add up, by 12 MB for each of these runs, and a scope that rows have left costs about 70 more. To keep none, a border would have to be filled from the disk under the commit lock.
