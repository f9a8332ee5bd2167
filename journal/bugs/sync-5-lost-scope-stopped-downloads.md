# SYNC-5: a tablet that could not hand a scope over took nothing more

**How it showed.** A crew was moved to another region and its regional depot, which could not take the old region. The next transaction that crossed the old region was held back on the
tablet for ever, and all later ones behind it.

**Cause.** The tablet still held the old scope, so dependencies there counted, and no peer would send it any more.

**Fix.** A node that holds a batch back, and has lost scopes that it cannot give to that peer, *hides* them (`Store::hide_scopes`). Queries see them as given up, in one step, and dependencies in them are ignored. Their items,
heads and large values stay, and are handed over and dropped as before once a node that can take them is in reach. `siding.peers` says so meanwhile. Ignoring the dependencies alone would have shown half of a transaction. Nothing is forwarded into a hidden scope: the first attempt did that, and the simulation found the torn transaction. A hidden scope that is given back is handed
over and fetched anew.

**Tests.** The cases `scope_that_nobody_takes_stops_downloads` and `moved_crew_never_gets_its_new_region`, and `a_lost_scope_that_nobody_takes_is_hidden_and_delivered_later`. The simulation now checks the scopes that a node shows.

**Cost.** Hiding rewrites the scope's rows once. The disk format has a new setting and a new local key, which backups carry.

**Second reading.** The simulation's checks now pass over a hidden scope (e44a33fa). That is right, since no query sees one. But a node that hid a scope of its own for good would have
escaped them and still have passed the check of its holdings, so each run now ends with no scope hidden.
