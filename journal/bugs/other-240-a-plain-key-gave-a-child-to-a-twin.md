# OTHER-240: a key with no action gave a child to its parent's twin, and a later cascade deleted it

b263266c has this too. The fourth fix of [SCHEMA-7](schema-7-cascade-deletes-children-of-twin.md) had spared the child, and the fix of [SCHEMA-290](schema-290-a-cascade-spared-the-child-of-a-reused-key.md) brought the loss back.

**How it showed.** Two depots each had a defect 7, one of them by an update of its key. The other defect was renumbered, and the remarks' foreign key was then given `ON DELETE CASCADE`.
Deleting the defect that had kept the key deleted the remarks of both, and nothing was listed.

**Cause.** When a twin gave up its key, its children were made to acknowledge the remaining one, unless the foreign key had an action. A key that is given one later believes that acknowledgement.

**Fix.** They are not handed over under any foreign key (`adopt_children` in `tables/src/transaction/renumber.rs`).

**Test.** `later_cascade_takes_a_child_that_a_plain_key_gave_to_a_twin`.

**Cost.** Such a child is listed as under another parent from the renumbering on, as it already was under a key with an action.
