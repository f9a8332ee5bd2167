# SQL-8, SCHEMA-17: left join keeps its old partner

**How it showed.** After a wait, `jobs LEFT JOIN crews ... FOR UPDATE OF jobs` gave a job of crew 2 beside crew 1's columns.

**Cause.** The recheck left out a left join's conditions.

**Fix.** They are tested again, with those inside a lateral right side. If they fail, that side becomes NULL, as in PostgreSQL, and WHERE is judged on
that.

**Tests.** The cases of both numbers, and the script `queries/rechecking_outer_joins`.

**Cost.** None.
