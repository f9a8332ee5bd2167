# GRANT-14: two changes of rights left no event

**Found by** an independent model-run test of roles and policies.

**How it showed.** A label that lets a role onto tablets had no event. Row security that was turned off beside another action was not named in one.

**Cause.** The label was missing from the statements that have a description. Rights were named only if nothing else had changed.

**Fix.** Both are described.

**Tests.** `--case GRANT-14`.
