# SCHEMA-112: an index on a temporary table cost a report its snapshot's schema

**How it showed.** A REPEATABLE READ report filled a temporary table and indexed it. Its next read of a table to which a peer had added a column failed with 40001. It had worked before the fix of
[SCHEMA-4](schema-4-snapshot-under-newer-schema.md).

**Cause.** Any DDL but the creation of a temporary table had the transaction take the newest schema.

**Fix.** DDL that is only about temporary objects does not.

**Test.** `index_on_a_temporary_table_costs_a_report_its_schema`. It cost nothing.
