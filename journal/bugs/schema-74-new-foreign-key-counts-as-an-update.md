# SCHEMA-74: a new foreign key counted as an update of its children

**How it showed.** A depot added a foreign key with an action while a REPEATABLE READ transaction was open there. That transaction's next UPDATE or DELETE of any child got 40001.
PostgreSQL lets it go on.

**Cause.** The fix of SCHEMA-71 names the parent in each child, and the row then differed from the one in the snapshot.

**Fix.** A row that differs only by such cells is the same row (`differs_only_by_notes` in `transaction/twins.rs`).

**Test.** `new_foreign_key_is_no_concurrent_update_of_its_children`. It cost nothing.
