# DEFAULT-6: everyday changes on two depots left a broken schema

**How it showed.** Of 496 pairs of statements, each run on its own depot, 20 left a default that failed each insert, a view that could not be read, or a dump that did not restore.

**Cause.** Each statement was checked against its own depot's catalog, and nothing checked the merge.

**Fix.** Depots [change the schema one at a time](../schema-ownership.md), and [the owner checks it after a fork](../schema-forks.md).

**Tests.** `cases_schema_pairs.py` runs those 20 in CI and all 496 by hand, on connected depots and in a fork. `cases_schema_rechecks.py` has other kinds of definition.

**Cost.** DDL fails with `55P03` out of reach of the schema's owner.
