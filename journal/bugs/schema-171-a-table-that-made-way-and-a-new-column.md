# SCHEMA-171: a snapshot could not join a table that had made way for another with a new column

**How it showed.** After a REPEATABLE READ snapshot, a table was renamed and a new one took its name. A query that used that name and a newer column of another table got 42703.

**Cause.** The mixed schema of [SCHEMA-34](schema-34-catalogs-take-a-new-column-away.md) left the new table out, but followed the old one's rename, so the name meant nothing.

**Fix.** The query is first bound under a mixture in which the old table keeps its name, and then under the other.

**Test.** `one_statement_uses_a_table_that_made_way_and_a_new_column`.

**Cost.** A query that fits neither plain schema may build two catalogs.

**What is left.** One query cannot call the old table by both of its names.
