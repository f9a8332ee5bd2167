# SQL-110: a domain over a domain stored NULL for its base's default

**How it showed.** After `CREATE DOMAIN mm AS int DEFAULT 5` and `CREATE DOMAIN gap AS mm`, a `gap` column that was given no value stored NULL. PostgreSQL stores 5.

**Cause.** Only a domain's own default was looked at.

**Fix.** `CREATE DOMAIN` copies its base's default, as PostgreSQL does.

**Test.** The case `domain_over_a_domain_stores_null_for_its_default`.

**Cost.** None.
