# SYNC-17: two moved rows brought half of a transaction

**How it showed.** One offline UPDATE closed two defects that had been handed to regions 3 and 4. A tablet of both heard from a mate of region 3, and showed one of them closed. It was found while fixing PROM-5.

**Cause.** Each forwarded copy needed only places in the old regions, which the tablet does not hold. The copies could not simply need each other, since forwarding that is lost with its depot must need no release.

**Fix.** Copies of one writer's cells that a merge makes in several scopes name each other as *fellow copies*. That binds only a node that cannot make the copies itself, and only in a batch from a peer that lacks the other scope. A depot's batch therefore always
gets through.

**Test.** The case `two_moved_rows_bring_half_a_transaction`.

**What is left.** Fellow copies are not named by a merge that forwards in over 128 scopes, and are not checked when a scope is gained. SYNC-19 is open: a writer that knows of no move can give a tablet the unmoved row directly, and nothing in that batch says that
its other row now lives in one of that tablet's scopes.
The first two have the open cases `rows_moved_to_many_regions_bring_half_a_transaction` and `gained_region_brings_half_a_transaction_of_moved_rows`.

**Cost.** Heads have a new kind of need, which older nodes would wait for for ever, so the protocol and the formats have changed. If the forwarder is lost and the only copy is behind a regional depot that lacks the old scopes, it takes a release.
