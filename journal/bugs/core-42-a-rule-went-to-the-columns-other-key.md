# CORE-42: a rule went to its column's other key

**Found by** an independent model-run test of the fixes of scopes.

**How it showed.** A rule's key was dropped and added again, and the rows went to the scopes of a second key's parents.

**Cause.** FIELD-1's fix followed any remaining key at a drop, which was a guess.

**Fix.** A drop never changes a rule.

**Tests.** `--case CORE-42`.

**Cost.** FIELD-1 stays open where the new key is added first, with an expected failure.
