# SCHEMA-71: a tablet's cascade spared children that were older than their parents

**How it showed.** A depot made parents for rows that tablets had written, or rebuilt the parents' table, and then added the foreign key. A tablet's DELETE
or UPDATE of a parent then left its children behind, listed as orphans.

**Cause.** Such a child named no parent. A fix for SCHEMA-7 took one that was older than the tablet's parent for the child of a twin that the tablet cannot see.

**Fix.** A depot that adds a foreign key with an action to a scoped table, or gives scopes to the parents, names the parent in each child as it commits (`twins.rs`).
So a tablet also spares a newer child of an unseen twin, which it used to delete. And it never takes a child that it wrote itself for an unseen twin's, whatever the clocks say.

**Tests.** The cases of SCHEMA-71, and `tablet_cascade_takes_a_newer_unnoted_child_of_an_unseen_twin`.

**Cost.** In a fleet, such a migration writes and sends a cell of 20 bytes for each child. It took 1.6 s for 100,000 children on a busy machine.
A key that gives the children their scope, or whose parents have none, costs nothing.

**Second fix.** A child that came later, from a node that had not known the key, was still spared. A depot's upkeep now names its parent as it is merged, before the merge is acknowledged.
It does not where tablets need no cell (SCHEMA-7). And only rows count whose scopes the child's writer has had, or a tablet could learn other scopes' keys that way.
The test is `tablet_cascade_spares_anothers_child_that_missed_its_key`. It costs a depot about 25 µs for each merged child with no cell, which in a first copy is
each that was written before the fleet had a second node.

**What is left.** A child that still has no cell is spared by other tablets and listed, if it is older than their parent or its writer has had a scope that they lack. That is one that came
straight from a mate, one whose parent came after it or is in a scope that its writer never had, and one whose key two rows had. Without a depot's word the tablet holds the same rows whether the child is its parent's or an unseen twin's,
so it cannot be right in both histories, and it takes the side that loses nothing. This is a limit in docs/guarantees.md, and no fix. `tablet_cascade_spares_a_mates_child_that_no_depot_has_had` asked for the delete, which contradicts the second control below. It now asserts that the child is kept and listed.

**A fix that was tried, and undone.** The tablet went by the depot's rule where the child's writer has had only scopes that the tablet has, and took the child whatever its age (`may_have_unseen_parent` in `twins.rs`).
The open case then passed, as did the other cases of SCHEMA-7 and SCHEMA-71. But two new ones lost an order, unlisted. In both, a mate writes an order for defect 7, and then the tablet makes and deletes a defect 7 of its own.

- In `tablet_cascade_spares_a_mates_child_of_a_twin_that_has_moved`, the first defect 7 has moved to another region meanwhile.
- In `tablet_cascade_spares_a_mates_child_of_another_regions_twin`, it was always in another region. The mate knew of no foreign key, so nothing kept it from naming that defect.

No narrower rule can mend the second. Leave the other region's defect out, and the order is the tablet's defect's and should go with it. The tablet holds nothing of that region, so it has the same rows in both histories.
Both cases stay as controls.
