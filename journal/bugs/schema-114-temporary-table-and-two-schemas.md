# SCHEMA-114: a report with a temporary table never finished binding a new column

**How it showed.** A REPEATABLE READ transaction read a table that its node had rewritten since the snapshot, and then a column that was as new. If its session had a temporary table,
that query spun until it was cancelled. If the transaction had created one itself, it could use only one of the two tables.

**Cause.** Such a statement is bound under both schemas ([SCHEMA-34](schema-34-catalogs-take-a-new-column-away.md)). With temporary objects a schema gets a new version each time that it is taken,
so the first plan was always found outdated. And a temporary object counted as DDL, which ends the choice between the schemas.

**Fix.** The statement is bound again under the schema that it ends with. Temporary objects leave the choice open, and are defined under the newer schema.

**Test.** `report_with_a_temporary_table_never_binds_a_new_column`.

**Cost.** One more binding for such a statement.
