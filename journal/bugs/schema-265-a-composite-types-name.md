# SCHEMA-265: some statements did not take a composite type's name for a relation's

**How it showed.** `CREATE SEQUENCE IF NOT EXISTS` and `CREATE INDEX IF NOT EXISTS` failed on a composite type's name, where PostgreSQL skips them. `ALTER TABLE ... SET SCHEMA` brought an index of that name along,
and the type got a suffix, where PostgreSQL refuses.

**Cause.** The fix of [SCHEMA-203](schema-203-a-composite-type-and-an-index-with-one-name.md) left out the check that these statements make first. `SET SCHEMA` did not look at the names of a table's indexes at all.

**Fix.** It knows of composite types too (`relation_is_new` in `sql/src/ddl/naming.rs`), and `SET SCHEMA` asks it for each index.

**Test.** `composite_types_name_is_not_taken_for_a_relations`.
