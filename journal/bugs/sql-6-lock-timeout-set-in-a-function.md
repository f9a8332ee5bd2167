# SQL-6: lock timeout set in a function

**How it showed.** `DO $$ BEGIN SET LOCAL lock_timeout = '200ms'; ALTER TABLE ...; END $$` waited for as long as the lock was held.

**Cause.** The limit was copied only when a client's statement started.

**Fix.** It is copied whenever settings come into force: by SET, `set_config`, a function's SET clause, its end, or a rollback.

**Tests.** The case of SQL-6.

**Cost.** None.
