# SCHEMA-290: a cascade spared a child whose parent never had a twin

This came with the fourth fix of [SCHEMA-7](schema-7-cascade-deletes-children-of-twin.md).

**How it showed.** A table's keys were shifted, so that one row took a key which another had given up. Afterwards the children got a foreign key with an action, or their parents a scope.
`ON DELETE CASCADE` then left the children behind, listed as orphans.

**Cause.** The depot notes such a child as in doubt if any other row once had its key. That had done no harm, since a child that acknowledges its parent was taken all the same. The fix had the doubt count for more.

**Fix.** A child that acknowledges the only row with its key is noted as that row's, unless it is in doubt already (`unnoted_parent` in `tables/src/database/transaction/twins.rs`).

**Test.** `cascade_spares_a_child_whose_key_was_only_used_again`.

**Cost.** None.
