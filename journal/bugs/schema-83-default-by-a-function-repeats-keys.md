# SCHEMA-83: a default that calls a function gave a tablet its offline keys again

**How it showed.** As SCHEMA-12, but the key's new default called a function that counts in the new sequence. The tablet's inserts failed with 23505.

**Cause.** Keys were looked up only in the columns that own the sequence or name it in their defaults.

**Fix.** A default also counts if it calls a function whose body names the sequence.

**Test.** `default_by_a_function_repeats_keys`.

**Cost.** That of SCHEMA-12, for those columns too.

**What is left.** Triggers and deeper functions were [SCHEMA-93](schema-93-trigger-or-nested-function-repeats-keys.md).
