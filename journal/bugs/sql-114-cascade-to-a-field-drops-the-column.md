# SQL-114: a cascade to one field of a composite type dropped whole columns

**How it showed.** `DROP TYPE side CASCADE`, where a field of the type `place` was a `side`, dropped every column of type `place` with all of its values. PostgreSQL drops that one field.

**Cause.** A composite type's fields cannot be altered, so the cascade took the whole type, and went on from there.

**Fix.** That fails with 0A000, as other changes of the fields do, if a table that stays has such a column.

**Test.** The case `cascade_to_one_field_drops_the_whole_column`.

**Cost.** None.

**Second fix.** A composite type that no column had was still dropped whole. A field is now a dependent of its own. If nothing that stays uses the type, it is defined again without the field, under a new OID, so that late values
are never read with the wrong fields. Otherwise the statement fails with 0A000. The test is `cascade_to_one_field_drops_the_whole_type`.
