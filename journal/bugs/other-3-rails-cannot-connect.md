# OTHER-3: rails cannot connect

**How it showed.** ActiveRecord's first queries failed: `'array_in(cstring,oid,integer)'::regprocedure` with 42883, and `ARRAY[...]::oidvector` with
42846.

**Cause.** The input functions of arrays and their kin were declared with one argument, and the cast was missing.

**Fix.** They have PostgreSQL's signatures, and `ARRAY[...]` casts to `oidvector` and `int2vector`.

**Tests.** The case of OTHER-3. By hand, ActiveRecord 6.1 connected, migrated, wrote, locked, upserted and dumped its schema.

**Cost.** None.
