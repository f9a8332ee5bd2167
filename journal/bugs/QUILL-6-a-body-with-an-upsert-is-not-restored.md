# QUILL-6: a body with an upsert is not restored

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** A procedure had `BEGIN ATOMIC INSERT ... ON CONFLICT (id) DO NOTHING; END`. Restoring the dump failed with `there is no unique or exclusion constraint matching the ON CONFLICT specification`, and lacked the procedure. PostgreSQL 15 restores its own dump of this. 0.7.0 fails too.

**Cause.** The dump has the procedure before the primary key, and the body is checked against the keys when it is created. PostgreSQL looks for the key only when it plans the statement (not checked in its source).

**Fix.** The binder keeps that error for the run. So, as in PostgreSQL, such a statement can be prepared and stored.

**Tests.** `--case QUILL-6`.
