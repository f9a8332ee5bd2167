# PLUG-4: tables that are dropped and made again starve the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Eight jobs each dropped a summary of one row and made it again, more often than a first copy takes. The export copied 600,000 rows again and again, never committed, and said nothing. It ends beside jobs that empty and fill their tables.

**Cause.** A round is thrown away if any table of its snapshot has gone by its end (`Export::round` in `export/src/lib.rs`). CLIENT-13 excused only new tables. A round passes only if it happens to lock each such table before its job comes.

**Fix.** A round takes the settings of a dump, with which its snapshot keeps its schema (OFFICE-9). It is thrown away only if the tables differ within that snapshot, or if it has failed. To lock all tables at its start
would have held each job up for the whole first copy. A depot that runs 0.7.0 keeps no schema, and can still starve an export.

**Tests.** `--case PLUG-4`.
