# TOOLS-143: a restored chain waits

**Found by** an independent model-run test of the last fixes.

**How it shows.** If all holders of a scope are restored, and none meets all the others, they wait until one is told to go on.

**Cause,** by reading. A waiting node does not say which other waiting ones it has caught up with.

**Open.** No fix has been tried. `restored_chain_waits_although_every_node_is_connected` is expected to fail.
