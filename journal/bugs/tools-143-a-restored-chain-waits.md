# TOOLS-143: a restored chain waits

**Found by** an independent model-run test of the last fixes.

**How it shows.** If all holders of a scope are restored, and none meets all the others, they wait until one is told to go on.

**Cause.** A waiting node did not say which other waiting ones it had caught up with.

**Fix.** It does, with the scopes. Its peer counts those once a question that it asks afterwards has been answered, and passes them on. Depots tell no tablets, or each of 3,000 would hear of all the others.
The first node that has heard from everybody ends the others' waits.

A node that waits because its disk is full now says that too. It had only named a peer that was connected.

**Tests.** `--case TOOLS-143`.

**Cost.** A notice for each restored node, on each link between waiting nodes that does not lead from a depot to a tablet.
