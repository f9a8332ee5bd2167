# POINTS-1: a report stayed with the table that a migration had replaced

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0, before the release.

**How it showed.** A migration copied a table or a column, and gave the copy the old name. If the old one was kept, the warehouse's views silently showed its stale rows, and the new one had no grants.
Once it was dropped, a view stopped the export. 0.5.0 got all of these right.

**Cause.** The fix of EXPORT-1 matched by the depot's OIDs and numbers first.

**Fix.** Names go first, and only what has lost its name for good follows its OID. So all that 0.5.0 kept is kept, and plain renames are too.

**Not chosen.** OIDs first, unless the old table is dropped in the same round. Reports would then be stale for as long as the old table is kept, which is the usual way.

**Tests.** `--case POINTS-1`. The random case of EXPORT-1 demanded that an index follow its column even when its name lasts. It now has a model of the new rule, and demands exactly the model's indexes.

**Cost.** After a swap, grants stay with the names, as they did in 0.5.0. What was added to the copy under its temporary name is lost.
