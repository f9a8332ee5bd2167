# DEFAULT-1: a copy of a scoped table went to every tablet

**How it showed.** After `CREATE TABLE bak AS TABLE defects` on a depot, or an `INSERT ... SELECT` into a new table, every tablet had every region's rows.

**Cause.** A new table is unscoped, whatever it is filled from.

**Fix.** The first makes a table on the depots, and the second fails with `42501`: see [private copies](../private-copies.md).

**Tests.** `copy_of_a_scoped_table_goes_to_every_tablet`, and the rest of `cases_security_copies.py`.

**What is left.** docs/replication.md lists the ways that are not noticed.
