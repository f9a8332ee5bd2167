# POINTS-4: a total passed through the argument of an `EXECUTE`

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0, before the release.

**How it showed.** Two nodes ran `EXECUTE put(on_hand(1) - 5)` on a `sum_or_set` of 100. It read 95, and nothing was listed.

**Cause.** The fix of LOSSES-2 followed PL/pgSQL's `EXECUTE`, and not SQL's.

**Fix.** Both pass their arguments' totals on, so the statement fails with `0A000`.

**Tests.** `--case POINTS-4`.
