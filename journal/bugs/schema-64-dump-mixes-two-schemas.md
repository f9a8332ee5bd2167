# SCHEMA-64: a snapshot's catalogs and its rows were of two schemas

**How it showed.** After a REPEATABLE READ snapshot, its node rewrote one table, gave a second the name of a third, and renamed an enum label. The catalogs showed the old names,
but a name gave the other table's rows, and values had the new label. `COPY` took its table and columns from whichever schema the last statement had chosen, and failed with 42P01 or left a column out.

**Cause.** The fix of SCHEMA-34 preferred the newest schema for every table that had not been rewritten.

**Fix.** A statement gets the snapshot's schema, unless it does not bind under that, or has other result columns or a newer column's values under the newest. `COPY ... TO` chooses too.

**Test.** `dump_mixes_two_schemas`.

**Cost.** Such a reader binds each query twice.
