# AGE-10: after `unset_retention`, a late child of a carried parent leaves and is retired

**Found by** an independent model-run test of ageing.

**How it showed.** A week-old reading of an open visit left the tablets, and retiring deleted it.

**Cause.** The store does not drag a child whose table has ever had a rule, and depots mended only under a rule that is set.

**Fix.** A row with no time stays for as long as any row with its parent's key, for carrying and for retiring. Writes to such a table leave a note.

**Tests.** `--case AGE-10`.
