# SCHEMA-90: a default that calls a function with a quoted name gave a tablet its offline keys again

**How it showed.** As [SCHEMA-83](schema-83-default-by-a-function-repeats-keys.md), with `DEFAULT "NextJob"()`. The tablet's inserts failed with 23505.

**Cause.** That fix looked for the name directly before a parenthesis.

**Fix.** A closing quote may stand between them (`keyed_by` in `tables/src/sequences/columns.rs`).

**Test.** `default_by_a_quoted_function_repeats_keys`. It cost nothing.
