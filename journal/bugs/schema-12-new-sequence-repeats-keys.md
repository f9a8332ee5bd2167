# SCHEMA-12: replacing a sequence gave a tablet its offline keys again

**How it showed.** A depot turned a `serial` into an identity column while a tablet took 1,000 keys offline. Each of the tablet's next inserts failed with `23505`.

**Cause.** Counts and marks belong to one sequence under one layout. The new sequence had the same lanes, and nothing said that their values were keys.

**Fix.** A node looks the next 1,024 values of a lane up in each column that the sequence fills, and passes over those that are keys (`sequences/held.rs`). It looks
again after a merge into that table. So this also covers a redefined sequence, a value that was lent twice and a slot that was given twice, once the rows are here.
A column that no index begins with is read once, when the node first counts in the sequence.

**Tests.** The cases `serial_to_identity_repeats_keys`, `new_default_repeats_keys`, `redefined_sequence_repeats_a_tablets_keys`, `new_default_repeats_the_founders_keys` and `new_default_repeats_keys_without_an_index`.

**Cost.** One range of an index for each 1,024 values, and for the first `nextval` after each merge into the table. One scan of the table where there is no index.

**What is left.** Without an index, keys that arrive after that scan are found only by the marks. The founder's 1, 2, 3 are looked up only in a sequence that it may not have made itself or that was redefined, and only by an index: PostgreSQL would repeat its own too.
`redefined_sequence_repeats_late_keys_without_an_index` is expected to fail.
