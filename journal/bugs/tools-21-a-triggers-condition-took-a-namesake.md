# TOOLS-21: a trigger's condition took a namesake

**Found by** an independent model-run test of the fixes of upgrades.

**How it showed.** After the upgrade from 0.4.0, every insert failed with `42883`.

**Cause.** The condition is not bound as stored SQL, so the fix of OPS-8 gave `money` to the user's domain.

**Fix.** A bare name there means the built-in.

**Tests.** `--case TOOLS-21`, which needs 0.4.0's binary.

**Cost.** None that was noticed.
