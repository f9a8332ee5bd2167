# SCHEMA-203: a composite type could share its name with an index or a sequence

**How it showed.** `CREATE SEQUENCE span` was taken beside a composite type of that name, where PostgreSQL refuses it, and two depots could make such a pair too. `pg_class` then had the name twice in one schema, which a dump cannot restore.

**Cause.** [SCHEMA-172](schema-172-a-type-and-a-table-with-one-name.md) kept types apart only from tables and views. But a composite type is a relation too.

**Fix.** One node refuses such a name with `42P07` (`name_clash` in `tables/src/database/transaction/define.rs`), and after a merge the type gets a suffix (`resolve_types` in `catalog/resolve.rs`).

**Test.** `composite_type_shares_its_name_with_an_index_or_a_sequence`.

**Cost.** While there is a composite type, each change of the schema goes over the tables' parts once more.
