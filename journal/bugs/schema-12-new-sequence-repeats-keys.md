# SCHEMA-12: replacing a sequence gave a tablet its offline keys again

**How it showed.** A depot turned a `serial` into an identity column while a tablet took 1,000 keys offline. Each of the tablet's next inserts failed with `23505`.

**Cause.** Counts and marks belong to one sequence under one layout. The new sequence had the same lanes, and nothing said that their values were keys.

**Fix.** A node looks the next 1,024 values of a lane up in each column that the sequence fills, and passes over those that are keys (`sequences/held.rs`). It looks
again after a merge into that table. So this also covers a redefined sequence, a value that was lent twice and a slot that was given twice, once the rows are here.
A column that no index begins with is read once in each run, and after that only its rows that a merge has changed (`sequences/unindexed.rs`).

**Tests.** The cases `serial_to_identity_repeats_keys`, `new_default_repeats_keys`, `redefined_sequence_repeats_a_tablets_keys`, `new_default_repeats_the_founders_keys`, `new_default_repeats_keys_without_an_index`,
`redefined_sequence_repeats_late_keys_without_an_index` and `tablet_repeats_late_keys_without_an_index`.

**Cost.** One range of an index for each 1,024 values, and for the first `nextval` after each merge into the table. Where there is no index, the first `nextval` of a run scans the table, and so does the first from a new loan.
The node then keeps the position of each head in memory, and the first `nextval` after a merge into the table reads the keys of all items that have come since. The 64-bit lanes need none of that.

**What is left.** The founder's 1, 2, 3 are looked up only in a sequence that it may not have made itself or that was redefined: PostgreSQL would repeat its own too.
Without an index, a row that a repair brings back behind its head is found only in the next run.

**How it ended.** The store notes the last change that put an item behind its lane's head (`Snapshot::last_backfill`), and the table is read again after one, or when the shown scopes have changed.
It goes by the items that were written and not by the kind of merge, since a batch that overlaps a hole fills it too. Raising the sequence's floor was not tried: the keys need not be near each other, and a floor is the whole fleet's.
The case is `sequence_repeats_keys_that_a_repair_has_brought_back`.
