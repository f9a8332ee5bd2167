# SCHEMA-15: a dropped function left a table that took no rows

**How it showed.** One depot dropped an unused function while another used it in a CHECK. Every insert then failed with 42883.

**Cause.** A drop beat every other change.

**Fix.** A dropped function stays for as long as a CHECK or a default mentions it which its dropper did not know. `CREATE OR REPLACE` makes it stay for good.

**Test.** `dropped_function_blocks_inserts`.

**Cost.** The mark of a dropped function has a value now. Once any function has been dropped, each change of the schema looks at every default and CHECK.

**What is left.** A default that uses a sequence or an extension which was dropped meanwhile still fails until it is set again. So does a
kept function that calls another dropped one. `dropped_sequence_blocks_inserts` and `dropped_extension_blocks_inserts` are expected to fail.
So is `dropped_function_behind_a_kept_one_blocks_inserts`.
