# SCHEMA-15: a dropped function left a table that took no rows

**How it showed.** One depot dropped an unused function while another used it in a CHECK. Every insert then failed with 42883.

**Cause.** A drop beat every other change.

**Fix.** A dropped function stays for as long as a CHECK or a default mentions it which its dropper did not know. `CREATE OR REPLACE` makes it stay for good.

**Test.** `dropped_function_blocks_inserts`.

**Cost.** The mark of a dropped function has a value now. Once any function has been dropped, each change of the schema looks at every default and CHECK.

**Sequences, extensions and inner functions.** A default that used a dropped sequence or extension failed in the same way, and so did a kept function that used another dropped object.
All of those are now kept, and their schemas with them (`catalog/kept.rs`). On one node, `DROP EXTENSION` also ignored the defaults, checks and indexes that call its functions.
It now asks for CASCADE, as PostgreSQL does. The cases of SCHEMA-15 show all that. The marks of dropped sequences and extensions have values now, and such a drop too makes
later changes of the schema look at every default and CHECK.

A function that was never dropped keeps nothing by its body. PostgreSQL too lets you drop what only a body names.
