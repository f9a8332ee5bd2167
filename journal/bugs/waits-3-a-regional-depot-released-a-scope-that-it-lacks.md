# WAITS-3: a regional depot released a scope that it lacks

Found by an independent model-run test of 0.4.0.

**How it showed.** A visitor's unscoped half spread alone, although nothing was lost.

**Cause.** Any depot could release. One that lacks a scope cannot tell a lost half from one that it is never sent.

**Fix.** Only a full depot may. That alone would leave a lost visitor's batch where nobody can release it, so a regional depot passes such a batch on to the full depots.

**Tests.** `regional_depot_releases_a_scope_that_it_lacks`.

**Cost, and what is left.** No release is possible while no full depot is in reach. A visitor's held batch crosses one more link.
