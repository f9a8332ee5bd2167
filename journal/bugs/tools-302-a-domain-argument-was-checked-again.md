# TOOLS-302: a domain argument was checked again

**Found by** an independent model-run test of the fixes of collations.

**How it showed.** Beside a collated argument, an outer join's NULL failed with `23502`, and a value from before a `NOT VALID` check with `23514`.

**Cause.** The fixes of DRIVER-231 to 233 changed a value's collation by a cast to its domain, which runs the checks.

**Fix.** All three places share one function, which casts between the base types.

**Tests.** `--case TOOLS-302`.

**Cost.** None is known.
