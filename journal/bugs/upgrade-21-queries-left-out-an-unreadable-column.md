# UPGRADE-21: queries left out a column whose definition cannot be decoded

**How it showed.** `siding.check()` listed the definition, and an upgrade stopped at it. But a running node answered `SELECT *` without the column, and took rows without such a constraint or trigger.

**Cause.** A merge cannot fail, so the catalog does without what it cannot decode.

**Fix.** The catalog remembers those parts. A query of a table with such a column fails with `XX001`, and so does a write of a table with any such part. Sync goes on, and the table can be dropped.

**Test.** `no_statement_passes_over_a_part_of_its_table_that_cannot_be_decoded`.

**What is left.** If the cell that names the table is unreadable too, only `siding.check()` tells.

**In 0.6.0** a part that does not say whose it is stops the statements of every table that it may belong to ([earlier-releases.md](../earlier-releases.md)).
