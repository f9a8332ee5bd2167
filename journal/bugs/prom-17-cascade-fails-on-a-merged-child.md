# PROM-17: `ON DELETE CASCADE` fails with 23503 if a peer's child arrives meanwhile

**How it showed.** A DELETE of a parent was told that the key is still referenced, although the foreign key cascades. Nothing is changed, and it works when sent again. Seeds 1031
and 1032 of `record.py`. The case fails at 737ac3f too.

**Cause.** The cascade lists the children once (`referencing_rows`), and the check at the end of the statement reads the newest rows (`check_children`, both in
`tables/src/database/transaction/constraints.rs`). A merge takes no lock, so it can bring a child between the two.

**Fix.** After CASCADE, SET NULL or SET DEFAULT, the check passes over a child that a peer has written since the transaction first read the children. It is then an orphan and
is listed, as if it had come after the commit.

**Tests.** `cascade_fails_on_a_child_that_arrives_meanwhile` and `action_lists_a_child_that_arrives_meanwhile`. It cost nothing.
