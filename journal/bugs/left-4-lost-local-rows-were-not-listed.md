# LEFT-4: lost rows of a local table were not listed

**Found by** a model-run review of the documented limits.

**How it showed.** A bad bit took the only row of a local table. The tablet mended itself, and nothing was listed.

**Cause.** The salvage knew a local table only by its readable rows.

**Fix.** It takes the local tables from the schema, and names each whose keys lie in a damaged stretch, unless the table is known to have been empty.

**Tests.** `--case LEFT-4`.

**Cost.** A lost record of the log may have had any key, so it lists every local table. The rows cannot be named, since a local row's id is stored only with it.

**The other half** has no fix: a losing value that 0.3.0 or an earlier release wrote is not listed. Those releases did not record what an update had seen, so an unseen value cannot be told from one that was replaced on purpose.
`losing_value_that_0_3_0_wrote_is_listed` shows that, and is expected to fail. It passes with the binary of 0.4.0.

**In 0.6.0** the other half is a stated limit, with a case of what happens ([earlier-releases.md](../earlier-releases.md)).

[A second attempt at each proof](../limits-that-stand.md) left that only for values that lost before the upgrade. For those that meet after it, the expected failure is there again.

**In 0.7.0** those are [listed at their first meeting](../first-meetings.md).
