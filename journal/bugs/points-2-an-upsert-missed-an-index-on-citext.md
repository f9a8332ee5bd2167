# POINTS-2: an upsert missed an index that compares `citext` off the path

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0, before the release.

**How it showed.** `ON CONFLICT (n) WHERE c = 'A'` failed with `42P10`, although the same session had made that index in the same words.

**Cause.** The index has its cast to `text` written out. The statement's cast was implicit, so the two expressions differed.

**Fix.** The binder makes the same explicit cast.

**Tests.** `--case POINTS-2`.
