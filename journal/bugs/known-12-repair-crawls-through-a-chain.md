# KNOWN-12: fingerprints still differed a minute after the last write

**How it showed.** In seed 22000275 of the scattered fleets, a tablet behind a regional depot had the same values as the depots, at other places, 60 s after all were connected.

**Cause.** Nodes that had collected different parts of a moved row had announced the same writes at different places. Only repair mends that, and what a repair brings
goes further only by another repair. Each waited 15 s for its link's next audit, and there were four.

**Fix.** A node that has applied a repair audits its links after 3 s.

**Test.** `a_repair_crosses_a_chain_of_nodes_within_a_minute`.

**Cost.** One early audit on each link after a repair.

**What is left.** Honest nodes still come to differ in this way, and then log "a peer has the same heads and other rows; repairing". Only the places differ, so queries give the same answers meanwhile.
