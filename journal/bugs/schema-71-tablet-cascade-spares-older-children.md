# SCHEMA-71: a tablet's cascade spared children that were older than their parents

**How it showed.** A depot made parents for rows that tablets had written, or rebuilt the parents' table, and then added the foreign key. A tablet's DELETE
or UPDATE of a parent then left its children behind, listed as orphans.

**Cause.** Such a child named no parent. A fix for SCHEMA-7 took one that was older than the tablet's parent for the child of a twin that the tablet cannot see.

**Fix.** A depot that adds a foreign key with an action to a scoped table, or gives scopes to the parents, names the parent in each child as it commits (`twins.rs`).
So a tablet also spares a newer child of an unseen twin, which it used to delete. And it never takes a child that it wrote itself for an unseen twin's, whatever the clocks say.

**Tests.** The cases of SCHEMA-71, and `tablet_cascade_takes_a_newer_unnoted_child_of_an_unseen_twin`.

**Cost.** In a fleet, such a migration writes and sends a cell of 20 bytes for each child. It took 1.6 s for 100,000 children on a busy machine.
A key that gives the children their scope, or whose parents have none, costs nothing.

**What is left.** A child that the depot had not seen, and that is older than its parent by their writers' clocks, is still spared by other tablets and listed. The tablet cannot tell it from a twin's child.
`tablet_cascade_spares_anothers_child_that_missed_its_key` is expected to fail.
