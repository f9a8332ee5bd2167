# SYNC-111: a depot that had been made a tablet said that its work was on a depot

**How it showed.** A depot that was cut off heard through a tablet that it now had one region and no rights. `siding status` said so, and also that none of its commits was on no depot. One was on no other node.

**Cause.** Its own disk counted for as long as its store held everything, which is until it has handed the other scopes over.

**Fix.** It must also still have the right to everything (`is_own_depot` in `net/src/network.rs`).

**Test.** The case `reached_depot_counts_a_demoted_depots_own_disk`. It cost nothing.
