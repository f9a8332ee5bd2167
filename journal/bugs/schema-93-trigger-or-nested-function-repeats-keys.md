# SCHEMA-93: a new sequence behind a trigger or a nested function repeated a tablet's keys

**How it showed.** A tablet took keys offline, while a depot had them come from a new sequence: by a trigger, or by a default whose function calls another. The tablet's next inserts failed with 23505.

**Cause.** What was left of [SCHEMA-83](schema-83-default-by-a-function-repeats-keys.md). A node followed one call from a default, and no trigger, so it did not look the values up in that column.

**Fix.** It follows calls to any depth, and the sequence's name through arguments (`sequences/counting_code.rs`). A column counts if such code is its default or its domain's, if a trigger with such code assigns to it,
or if such a function writes its table and it begins a unique index and has no default.

**Tests.** `trigger_with_a_new_sequence_repeats_keys`, `default_by_a_nested_function_repeats_keys`, `trigger_that_is_given_a_new_sequence_repeats_keys`, `function_that_inserts_from_a_new_sequence_repeats_keys` and
`domain_with_a_new_sequence_repeats_keys`. `trigger_that_numbers_a_log_passes_over_no_keys_of_its_table` is the control.

**Cost.** That of SCHEMA-12, for those columns too. The first `nextval` of a sequence after a change of the schema reads the text of all functions.

**What is left.** A node cannot know where a client will put a value that it has asked for, nor a function that puts the sequence's or the column's name together as it runs. `OWNED BY` tells it.
To pass over the keys of *every* column without a default was only reasoned about. All of a tablet's sequences have the same lane, so tables that a client numbers from a sequence each would use up each other's values, and
the tablet would run out offline.

The reading of code has since been replaced: see [STRICT-130](strict-130-another-tables-keys-use-up-a-sequence.md).
