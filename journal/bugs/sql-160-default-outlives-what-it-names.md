# SQL-160: a default outlived the row type, array type or index that it named

**How it showed.** With `DEFAULT 'busy'::regtype` the view `busy` could be dropped, and new rows then got a bare number. So it was for `'side[]'::regtype`, and for an index as `regclass`. PostgreSQL refuses the drop.
And a dump could create a function before the view or function that a parameter's default names, and so did not restore.

**Cause.** Since [SQL-115](sql-115-relations-in-strings.md) such a default is kept by OID, but a drop looked only for the object's own OID, and not at all for an index's.
`pg_depend` had nothing for the defaults of parameters.

**Fix.** A drop looks for every OID that goes with the object (`oids_in_constants` in `sql/src/ddl/dependency.rs`), and `pg_depend` lists what those defaults use.

**Test.** The script `ddl/defaults_that_name_row_types_and_indexes`.

**Cost.** A drop reads the catalog's expressions three times for a table, and once for each index.
