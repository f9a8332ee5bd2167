# AGE-5: a row leaves a week before its referrer in another scope

**Found by** an independent model-run test of ageing.

**How it showed.** One tablet of the referrer's scope missed a sync. A tablet of both scopes then listed the referrer as an orphan.

**Cause.** One region's cut-off was taken to hold for all regions.

**Fix.** The regions that are ready are judged together, each by its own step. A row whose referrer's region is not ready is carried. [Judging rows by their values](../judging-rows.md) has the options.

**Tests.** `--case AGE-5`.
