# SCHEMA-110: a table with a column of a dropped type did not restore

**How it showed.** One depot dropped an unused enum, while another added a column of it with no default. The table worked, but the catalogs called the column's type `???`, so a dump
of the whole table did not restore. A view that used a type or a function dropped in this way failed. Two sessions of one node could do the same.

**Cause.** [SCHEMA-80](schema-80-dropped-type-blocks-inserts.md) kept a dropped type only for texts that name it.

**Fix.** It is also kept for the columns, domains, composite types, signatures, bound bodies and views that hold it by its OID (`held_by_oid` in `catalog/kept.rs`). So are a view's functions and sequences.

**Test.** `column_of_a_dropped_type_does_not_restore`.

**Cost.** Once something has been dropped, each change of the schema looks at those definitions too.

**Second reading.** 3f9f5675 had SCHEMA-80's case change a column's type before it expected the domain `code` to go. That column is an `int` already, so the step could only hide a domain that
stays after its default is dropped. The case passes without it, and is as it was again.
