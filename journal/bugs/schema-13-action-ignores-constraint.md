# SCHEMA-13: a referential action ignored a constraint that it had waited for

**Cause.** The child's table was locked after the catalog had been read, so `SET NULL` wrote past a new NOT NULL.

**Fix.** The lock comes first, and the action then uses the catalog as it is.

**Test.** `cascade_ignores_constraint_it_waited_for`. It cost nothing.
