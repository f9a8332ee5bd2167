# SCHEMA-8: types of one name were mixed

**How it showed.** Two depots created a domain or a composite type of one name with different definitions. The loser's values read NULL or had their
fields swapped. Of two columns with one name, the loser's values were rounded, and its NULLs took the winner's default. Nothing was listed.

**Cause.** An OID came from the name alone, and a cast on reading was never asked whether it had lost anything.

**Fix.** A domain's base and a composite type's fields go into its OID, so both types stay, and one gets a suffix. A value that a cast to a rival type
changes is listed as written. An insert stores a NULL in a column that was added to its table, so that it cannot be taken for a missing value.

**Tests.** The four cases of SCHEMA-8.

**Cost.** A cell for each such NULL. New types have other OIDs than an older node would give them.
