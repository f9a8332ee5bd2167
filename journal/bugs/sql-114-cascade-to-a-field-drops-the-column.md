# SQL-114: a cascade to one field of a composite type dropped whole columns (partly open)

**How it showed.** `DROP TYPE side CASCADE`, where a field of the type `place` was a `side`, dropped every column of type `place` with all of its values. PostgreSQL drops that one field.

**Cause.** A composite type's fields cannot be altered, so the cascade took the whole type, and went on from there.

**Fix.** That fails with 0A000, as other changes of the fields do, if a table that stays has such a column.

**Test.** The case `cascade_to_one_field_drops_the_whole_column`.

**Cost.** None.

**What is left.** A composite type that no such column has is still dropped whole, with what depends on it, and the cascade's notice names it. `cascade_to_one_field_drops_the_whole_type` is expected to fail.
No fix was tried: it takes a way to alter a type's fields, which other nodes may be writing values of.
