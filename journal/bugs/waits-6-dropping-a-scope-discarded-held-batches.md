# WAITS-6: dropping a scope discarded all held batches

Found by an independent model-run test of 0.4.0.

**How it showed.** A regional depot had the only copy of a lost tablet's rows of region 1. They went when region 3 was taken from it.

**Cause.** A drop emptied the inbox, since every transfer leaves out what the node had.

**Fix.** Held work that lies within the kept scopes stays, with its files. The node loses nothing that it leaves out.

**Tests.** `dropping_an_unrelated_scope_discards_a_held_batch`.

**Cost, and what is left.** A held batch with rows in a scope that is dropped or hidden is still discarded. The hand-over should pass it on first.
