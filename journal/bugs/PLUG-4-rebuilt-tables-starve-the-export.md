# PLUG-4 (open): tables that are dropped and made again starve the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Eight jobs each dropped a summary of one row and made it again, more often than a first copy takes. The export copied 600,000 rows again and again, never committed, and said nothing. It ends beside jobs that empty and fill their tables.

**Cause.** A round is thrown away if any table of its snapshot has gone by its end (`Export::round` in `export/src/lib.rs`). CLIENT-13 excused only new tables. A round passes only if it happens to lock each such table before its job comes.

**Open.** The longer the first copy, the rarer a job need be.

**Tests.** `--case PLUG-4`.
