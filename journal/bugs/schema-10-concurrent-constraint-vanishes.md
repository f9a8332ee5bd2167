# SCHEMA-10: of two concurrent constraints one vanished

**Cause.** Two constraints with one automatic name got one OID. All checks of a domain shared one cell. A foreign key named its parent's index by OID.

**Fix.** What a constraint or a unique index asks goes into its OID, so both stay and one gets a suffix. Each check of a domain has a cell too. A foreign key
whose index was dropped takes any other unique index on those columns.

**Test.** `concurrent_constraint_vanishes`.

**Cost.** A domain's definition has more cells. New constraints have other OIDs than an older node would give them. One constraint that two depots
spell differently is now two.
