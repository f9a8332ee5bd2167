# BOUND-11: a body with an upsert did not restore

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** A `BEGIN ATOMIC` body with `ON CONFLICT (id)` failed with `42P10` in a restore, and the routine was missing.

**Cause.** A dump has routines before keys. PostgreSQL looks for the index when it plans the statement, and Siding did as it bound it.

**Fix.** The binder keeps that error for the run.

**Tests.** `dump_restores_a_body_with_an_upsert`.
