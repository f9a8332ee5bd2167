# STRICT-130: the keys of an unrelated column used up a small sequence

**How it showed.** A function ran `UPDATE assets SET ticket = nextval('tickets') WHERE id = $1`, where the sequence had `MAXVALUE 9999` and the assets were numbered from 1 to 9999. On a tablet its first call failed
with `2200H`, and so did every later one. It had worked before the fix of [SCHEMA-93](schema-93-trigger-or-nested-function-repeats-keys.md).

**Cause.** That fix took the key of any table that such a function writes for one that the sequence fills, and passed over its values. The lanes of a small sequence lie among such keys.

**Fix.** For a sequence with fewer than 2^30 values in its lanes, the function must write that very column, with an expression that counts or a variable that one has set. A column that a trigger assigns must
begin a unique index (`fills` in `sequences/counting_code.rs`).

**Tests.** `keys_of_another_table_use_up_a_small_sequence`, and the controls `function_that_inserts_from_a_small_sequence_passes_over_keys` and `function_that_inserts_a_counted_variable_passes_over_keys`.

**Second fix.** That still repeated keys that reached the column by an argument, and no reading of code would find a client's. So `counting_code.rs` is deleted, with its 296 lines.
In its narrow lanes a node now puts off the keys of every integer column that begins a unique index (`put_off_keys` in `running.rs`). A wrong guess uses nothing up, since the count goes round to what it has put off.
It moves past the last key of up to 1,024 values at once, because each gap is stored in its marks. Wide lanes need none of this, as each run leaps at random.
The tests are `small_sequence_that_reaches_its_key_by_an_argument_repeats_keys`, `sequence_that_only_a_client_calls_repeats_keys` and `values_that_are_put_off_are_handed_out_last`.

**Cost.** A column that code fills needs `OWNED BY` if it begins no unique index, or for the founder's plain count. PostgreSQL gives `23505` there too.

**Third fix.** A depot replaced a sequence that filled a column with no index, and called `setval`. The new one had the same lanes, so a tablet repeated all that it had taken offline from the old one. Reading every integer column would stall a large depot.
So a node begins such a sequence after its own counts of all others (`put_off_values_of_predecessors`). The test is `new_sequence_that_no_column_owns_repeats_tickets`. It costs one reading of the saved counts, which was not measured.

**Fourth fix.** That left values which another node had borrowed from the old sequence. A depot now lends those last, of any sequence with no column (`lent_of_predecessors`). The test is `new_sequence_that_no_column_owns_repeats_borrowed_tickets`.
Each such loan costs a reading of the saved counts. Two sequences still share one range, so one that is set below values in use repeats them in the end, as in PostgreSQL.

**An application's own keys in a share** have now been tried. A tablet passes over those that it has when it begins to count, and those that a merge puts ahead of its count. One that its own client puts there gets `23505` when the count comes to it,
exactly as in PostgreSQL, so that is no bug. The manual promised more, and is corrected. Each of the three has a case.
