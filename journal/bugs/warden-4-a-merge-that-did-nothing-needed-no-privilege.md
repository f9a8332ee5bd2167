# WARDEN-4: a MERGE that did nothing needed no privilege

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** `MERGE INTO pay USING ... ON true WHEN MATCHED THEN DO NOTHING` ran for a login with no privilege on the table. PostgreSQL gives `42501`.

**Cause.** It read no column and had no event, so it asked for nothing.

**Fix.** `DO NOTHING` needs `SELECT`.

**Tests.** `merge_that_does_nothing_needs_a_privilege`.
