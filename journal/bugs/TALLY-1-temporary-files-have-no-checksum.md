# TALLY-1: a bit that goes wrong in a temporary file is committed, or returned

**Found by** an independent model-run test of damage to the files outside the database.

**How it showed.** A transaction updated 50,000 rows of 2 kB. Before its `COMMIT`, one bit was flipped in its temporary file. The commit succeeded, and the depot and its tablet both showed `gauge=1434` for `gauge=1435`.
Nothing was listed, and `siding.check()` was empty. A sort that had gone to disk returned such a value too. guarantees.md says that damaged data is detected, and never served or sent.

**Cause** (read). `tables/src/read/version_file.rs` and `query/src/row_file.rs` store bare bytes. The store's own scratch files have a checksum for each block (`store/src/sort/run.rs`), and staged large values a hash.

**Fix.** Each row version, and each block of a statement's rows, has a CRC-32. A wrong one fails the statement with `XX001`.

**Cost.** Four bytes for each, and the checksum's time, in work that has outgrown its memory.

**Test.** `large_transaction_does_not_commit_a_bit_that_its_temporary_file_has_spoilt`, `large_sort_does_not_return_a_bit_that_its_temporary_file_has_spoilt`.
