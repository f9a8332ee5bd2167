# TOOLS-20: a refresh took the built-in type

**Found by** an independent model-run test of the fixes of upgrades.

**How it showed.** A materialized view that cast to the user's `money` gave 1.23 for 1.235.

**Cause.** A refresh rewrites the query without needless schemas, and since the fix of OPS-8 a bare name there means the built-in.

**Fix.** Such a name keeps its schema.

**Tests.** `--case TOOLS-20`.

**Cost.** None that was noticed.
