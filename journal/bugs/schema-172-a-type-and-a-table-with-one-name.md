# SCHEMA-172: a type and a table could share a name

**How it showed.** One depot dropped a type and gave its name to a table, while another used the type, which was therefore kept. `pg_type` then had the name twice in one schema, which no dump can restore.

**Cause.** After a merge, types were given distinct names among themselves, and so were relations. But a table or a view is a type too.

**Fix.** A type, kept or not, gets a suffix while a table or a view has its name (`resolve_types` in `catalog/resolve.rs`).

**Test.** `kept_type_shares_its_name_with_a_table`.

**Cost.** Each change of the schema goes over the tables' names once more.
