# OTHER-240: a key with no action gave a child to its parent's twin, and a later cascade deleted it

b263266c has this too. The fourth fix of [SCHEMA-7](schema-7-cascade-deletes-children-of-twin.md) had spared the child, and the fix of [SCHEMA-290](schema-290-a-cascade-spared-the-child-of-a-reused-key.md) brought the loss back.

**How it showed.** Two depots each had a defect 7, one of them by an update of its key. The other defect was renumbered, and the remarks' foreign key was then given `ON DELETE CASCADE`.
Deleting the defect that had kept the key deleted the remarks of both, and nothing was listed.

**Cause.** When a twin gave up its key, its children were made to acknowledge the remaining one, unless the foreign key had an action. A key that is given one later believes that acknowledgement.

**Tried, and undone.** `adopt_children` in `tables/src/database/transaction/renumber.rs` handed no child to a twin, whether or not the key had an action. That kept the remark, and the cases of the schema passed.
But such a child was then listed as soon as its parent was renumbered, under every plain key, which the model of the merge rule does not allow: `nodes_agree_with_a_model_of_the_merge_rule` failed with `SIDING_MODEL_SEEDS=410..411`.
So it needs the rule and its model changed together, and there was no time to check that. Taking the fix of SCHEMA-290 out keeps the remark too, but then the cascade also spares the defect's own.
The model also disagrees with the node on seed 301, without that change and at b263266c: the node lists one more child of a key with an action. That was not looked into.

**Fix.** That same change, with the model given the rule too. The model was wrong on seed 301, where it made this very mistake. On seed 213 it lacked the documented sparing of a child that was written in sight of twins.
Node and model agree on seeds 200 to 423.

**Test.** `later_cascade_takes_a_child_that_a_plain_key_gave_to_a_twin`.
