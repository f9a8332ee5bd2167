# PROM-76: a tablet's `ON DELETE CASCADE` failed with 23503 if a child came back into its scopes meanwhile

**How it showed.** In seed 3003 of `record.py`, on an asset that several depots kept moving. Nothing was changed.

**Cause.** The fix of [PROM-17](prom-17-cascade-fails-on-a-merged-child.md) passes over a child whose key is a late write. A row that has left a scope keeps its old cells there, so the key of one that comes back is not new.

**Fix.** A child that was away when the transaction first read the table counts as late, for a renumbering too (`was_away` in `tables/src/database/transaction/merges.rs`). After a referential action, so does one that has
changed scope since. It is listed, as if it had come after the commit.

**Test.** `cascade_fails_on_a_child_that_comes_back`. It cost nothing.
