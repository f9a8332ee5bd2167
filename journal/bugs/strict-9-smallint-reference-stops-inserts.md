# STRICT-9: a `smallint` foreign key stopped every node's inserts into its parent

**How it showed.** A `serial` had reached 40,000 when a new table referred to it by a `smallint`. All inserts into the parent then failed with `2200H`.

**Cause.** The layout shrank to 2^15, and the floor went above the values that had been used, which was beyond its end.

**Fix.** A sequence whose floor is past 2^15 keeps the layout of an `integer`. As in PostgreSQL, only a child of a larger key fails.

**Test.** The case `smallint_reference_stops_all_inserts`.

**Cost.** None.
