# SYNC-980: a salvage wrote in a scope that its node lacked

Found by seed 9100670 of the crossed simulation.

**How it showed.** After a salvage, a tablet of B and C and its depot held each other's batches for good, and a table stayed in doubt. The depot awaited a position of that tablet in A.

**Cause.** The salvage's commit wrote to a deleted row whose last home was A. Its own merge had just taken the row's root away. The store took that for a row that was collected while a client's commit waited,
and announced the delete again in the row's home. A client writes only rows of scopes that are shown, so nothing checked that. No peer is ever sent a position in a scope that its writer lacks.

**A wrong guess.** We first suspected the salvage's own epitaph, which does keep to the node's scopes.

**Fix.** `Sieve::add_key_if_collected` says nothing in a scope that is not shown. A node that this has already stopped needs `siding.release`.

**Test.** `a_salvage_takes_no_position_in_a_scope_that_the_node_lacks`, which is that seed.

**Cost**, by reasoning. None: a salvage writes less.
