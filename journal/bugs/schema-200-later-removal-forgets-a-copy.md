# SCHEMA-200: a later removal erased what a column's drop would have listed

**How it showed.** A depot copied a column, and received an update of it. One transaction then dropped the column, copied the table, and dropped or emptied that. The update was in no copy, and was not listed.

**Cause.** A commit skips a column's drop if it deletes all rows anyway. That delete went only by the copies of the columns that were left.

**Fix.** It goes by those of the steps that it stands for too (`go_by_earlier_copies` in `tables/src/database/transaction/commit.rs`).

**Test.** `later_removal_erases_what_an_earlier_one_would_have_listed`.

**Cost.** Such a transaction also lists the writes to other columns that arrived after the column's copy.
