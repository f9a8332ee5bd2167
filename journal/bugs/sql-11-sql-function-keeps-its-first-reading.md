# SQL-11: sql function keeps its first reading

**How it showed.** `'today'::date` in a function in SQL stayed the day of the session's first call, and a timestamp literal kept that call's time
zone.

**Cause.** Its plans were kept by schema and search path alone.

**Fix.** They are dropped when the time zone or another format changes, and at each new statement if the body may have a literal that reads the clock
or the roles. PL/pgSQL keeps its plans, as it does in PostgreSQL.

**Tests.** The case of SQL-11.

**Cost.** A body with such a literal, or one that is not simple enough to tell, is bound once for each statement that calls it.
