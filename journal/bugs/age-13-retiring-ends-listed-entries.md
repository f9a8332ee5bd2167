# AGE-13: `siding.retire` ends `schema` entries that nobody has dismissed

**Found by** an independent model-run test of ageing.

**How it showed.** Two late values that a migration could not take were gone from `siding.conflicts` once their rows were retired.

**Cause.** Retiring erased every cell, where a commit spares the listed ones.

**Fix.** It spares them as a commit does, and leaves the late rows of dropped tables alone.

**Tests.** `--case AGE-13`.
