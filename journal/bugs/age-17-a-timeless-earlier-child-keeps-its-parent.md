# AGE-17: a child from before the rule whose time is NULL keeps its parent for ever

**Found by** an independent model-run test of ageing.

**How it showed.** Both were on the tablet five months later.

**Cause.** No call lists a row with no time, so it counted as lasting, and its parent as needed.

**Fix.** It counts as listed with its parent. It is moved when that is replaced, and not given a new id, since no node refuses to write it.

**Tests.** `--case AGE-17`.
