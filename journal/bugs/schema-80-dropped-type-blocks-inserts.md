# SCHEMA-80: a dropped type left a table that took no rows

**How it showed.** One depot dropped an unused enum, while another added a column of it with `DEFAULT 'high'`. Every insert that needed the default then failed with 42704 on every node,
and with 42804 once the type had been created again. Composite types and domains did the same.

**Cause.** The column kept its type, but its default is stored as text that names the type. SCHEMA-15 kept only functions, sequences and extensions for such texts.

**Fix.** Types are kept in the same way (`catalog/kept.rs`). If the name has been taken again, the kept one gets a suffix.

**Tests.** `dropped_type_blocks_inserts`, and the control `name_of_a_column_brings_no_type_back`.

**Cost.** The mark of a dropped type has a value now, and such a drop too makes later changes of the schema look at every default and CHECK.
