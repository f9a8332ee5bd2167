# AGE-14: rows leave while closed rows from before a rule still refer to them

**Found by** an independent model-run test of ageing.

**How it showed.** While one tablet was away, the other listed 20,001 samples as orphans.

**Cause.** A row that a call lists counted as gone since the call's week, but a call waits for every node without a limit.

**Fix.** Such a row keeps all that it refers to, unless the same call lists that.

**Tests.** `--case AGE-14`.
