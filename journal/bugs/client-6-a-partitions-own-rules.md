# CLIENT-6: the import dropped a partition's defaults in silence

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A partition's own default and NOT NULL were gone, and the report named neither.

**Cause.** Only constraints and triggers were compared with the parent's.

**Fix.** The report also names defaults, identities, NOT NULL, and triggers that are enabled differently, as the manual promises.

**Tests.** `--case CLIENT-6`.

**Cost.** None that was noticed.
