# SCHEMA-93: a new sequence behind a trigger or a nested function repeats a tablet's keys (open)

**How it shows.** A tablet takes keys offline, while a depot has them come from a new sequence: by a trigger, or by a default whose function calls another. The tablet's next inserts fail with 23505.

**Cause.** What is left of [SCHEMA-83](schema-83-default-by-a-function-repeats-keys.md). `keyed_by` in `tables/src/sequences/columns.rs` follows one call from a default, and no trigger,
so the node does not look the values up in that column. `OWNED BY` tells it to.

**Fix.** None has been tried.

**Tests.** `trigger_with_a_new_sequence_repeats_keys` and `default_by_a_nested_function_repeats_keys` are expected to fail.
