# SCHEMA-7: a cascade deleted the children of a duplicate

**How it showed.** Two regions made defect 7. A depot renumbered one, whose readings kept key 7. Deleting the other then deleted them too. A tablet
that deleted its own defect 7 did the same to the children of a twin that it could not see.

**Cause.** Actions went by keys alone.

**Fix.** `transaction/twins.rs` asks which row a child was written under. That is in its location if it takes its scope from the parent, and
otherwise in a new cell. `ON UPDATE CASCADE` from a twin takes that twin's children. No action reaches the child of another row that lives on.

**Tests.** The cases of SCHEMA-7.

**Cost.** In a fleet, a child of a foreign key that has an action and gives no scope takes one more look-up to write, and a cell of 20 bytes.

**What is left.** A child has no such cell if it was written while the key was duplicated, before its parent in a deferred transaction, before the
foreign key, or before the node had a peer. If it is older than every twin but the first, `ON UPDATE CASCADE` takes it for that one's.
Otherwise it belongs to both, as before, and goes with the twin that keeps the key (`cascade_deletes_unnoted_child_that_is_newer_than_both_twins`, expected to fail). So do the children of a twin that is renumbered with no cascade,
though they are spared when the other twin goes, unless they take their scope from it and both twins are in one scope.
`cascade_deletes_children_of_a_renumbered_twin_in_its_scope` shows that last one, and is expected to fail.
