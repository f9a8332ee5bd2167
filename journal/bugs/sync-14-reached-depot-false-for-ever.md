# SYNC-14: `reached_depot()` was false for ever after a hand-over to a regional depot

**How it showed.** A crew was moved and gave its last work to its old regional depot. No later depot could clear those commits.

**Cause.** Only sync of a scope could confirm a commit, and the tablet had given the scope up.

**Fix.** The commits of a scope that is given up keep their heads. The tablet asks depots for their heads in those lanes, by the
enquiry of [PROM-3](prom-3-reached-depot-wrongly-true.md). The same enquiry answers a tablet whose regional depot has just its scopes.

**Test.** The case `reached_depot_is_false_for_ever`.

**Cost.** A tablet that has ever given up a scope in which it wrote sends one enquiry on each connection to a depot, of 110 bytes and
20 for each run in which it wrote there.
