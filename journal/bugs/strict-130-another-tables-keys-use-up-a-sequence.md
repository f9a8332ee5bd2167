# STRICT-130: the keys of an unrelated column used up a small sequence (partly open)

**How it showed.** A function ran `UPDATE assets SET ticket = nextval('tickets') WHERE id = $1`, where the sequence had `MAXVALUE 9999` and the assets were numbered from 1 to 9999. On a tablet its first call failed
with `2200H`, and so did every later one. It had worked before the fix of [SCHEMA-93](schema-93-trigger-or-nested-function-repeats-keys.md).

**Cause.** That fix took the key of any table that such a function writes for one that the sequence fills, and passed over its values. The lanes of a small sequence lie among such keys.

**Fix.** For a sequence with fewer than 2^30 values in its lanes, the function must write that very column, with an expression that counts or a variable that one has set. A column that a trigger assigns must
begin a unique index (`fills` in `sequences/counting_code.rs`).

**Tests.** `keys_of_another_table_use_up_a_small_sequence`, and the controls `function_that_inserts_from_a_small_sequence_passes_over_keys` and `function_that_inserts_a_counted_variable_passes_over_keys`.

**Cost.** A small sequence whose values reach a key in a more roundabout way, such as by an argument, needs `OWNED BY`, as it did before that fix.

Without that its keys can repeat, and the insert fails with `23505`. `small_sequence_that_reaches_its_key_by_an_argument_repeats_keys` is expected to fail. To follow every argument was not tried.
