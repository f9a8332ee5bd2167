# SCHEMA-7: a cascade deleted the children of a duplicate

**How it showed.** Two regions made defect 7. A depot renumbered one, whose readings kept key 7. Deleting the other then deleted them too. A tablet
that deleted its own defect 7 did the same to the children of a twin that it could not see.

**Cause.** Actions went by keys alone.

**Fix.** `transaction/twins.rs` asks which row a child was written under. That is in its location if it takes its scope from the parent, and
otherwise in a new cell. `ON UPDATE CASCADE` from a twin takes that twin's children. No action reaches the child of another row that lives on.

**Tests.** The cases of SCHEMA-7.

**Cost.** In a fleet, a child of a foreign key that has an action and gives no scope takes one more look-up to write, and a cell of 20 bytes.

**Second fix.** Five more ways led to the same loss.

- A child has no such cell if it was written while the key was duplicated, before its parent in a deferred transaction, before the foreign key, or before the node
  had a peer. If it is older than every twin but the first, it is that one's. If it is older than its foreign key, it is taken for the child of the twin that its own node wrote.
  Otherwise no delete reaches it while a row lives that has given up its key and is older than it. A tablet also spares one that another node wrote before the tablet's parent.
- The upkeep put a child under the remaining twin of its scope, and so forgot whose it was. It now writes the cell as it does that.
- One transaction renumbered one twin and deleted the other. The action saw no twin left and took all children.
- A twin that had itself been renumbered was given the other's children, by acknowledgement.

The tests are the cases of SCHEMA-7. It cost a cell for each child that the upkeep hands over, and in a fleet some look-ups for each child that has no cell and that an action reaches.
A child in doubt may be spared although it was the deleted row's. It is then listed as an orphan.

**Third fix.** A tablet's cascade still took a child with no cell that was newer than the tablet's parent, but had been written under a twin that the tablet cannot see.
Its writer had not known the foreign key. The tablet holds the same rows whether or not the twin exists, so it now goes by the membership: it spares such a child if its writer
has ever had a scope that the tablet lacks. That would leave orphans behind ordinary cascades, so a depot's upkeep
names the parent in each such child as it arrives (SCHEMA-71). The tests are `tablet_cascade_takes_an_unseen_twins_child_that_missed_its_key`,
`tablet_cascade_takes_an_unseen_twins_child_that_is_newer_than_its_key`, and the control `tablet_cascade_reaches_a_depots_children_after_migrations`.

A tablet also took every such child whose writer had written its parent, even in sight of a twin. The cell can now say that several rows had the key, or that none had it yet.
A child is taken for its writer's own row's only in the second case, or if it has no cell and its writer is the depot that added the key, which was then alone. The tests are
`tablet_cascade_takes_a_child_that_was_written_in_sight_of_both_twins`, `tablet_cascade_takes_a_mates_child_of_an_unseen_twin`, and the control `tablet_cascade_reaches_children_that_were_written_before_their_parents`.
It costs a cell for each child that is written before its parent or in sight of twins, and a tablet about 15 µs more for each child with no cell that a cascade reaches.

**Fourth fix.** A child that was written in sight of both twins followed a new key of the last one, and was that one's from then on, so a later cascade deleted it unlisted.
It still follows, but its cell goes on saying that it is in doubt. A delete spares it while another row lives that has had one of its parent's keys (`is_in_doubt` in `twins.rs`), and no depot's upkeep
names a parent for it meanwhile. A tablet, which may not see that row, always spares it. An UPDATE of the child's own key ends the doubt.
The tests are `child_in_doubt_follows_the_last_twin`, `child_stays_in_doubt_through_new_keys` and `child_stays_in_doubt_on_other_nodes`.

It costs a look-up for each child that an action reaches, in tables with a renumbered row. One statement that deletes both twins may spare such a child, depending on their order. It is then listed as an orphan.

**What is left.** Where nothing says that a child was written in sight of twins, it goes with a new key of the row that it is under. That is one with no cell, or one that takes its scope from its parent and so was put under one twin.
The children of a twin that is renumbered with no cascade point to the other twin, as documented, and are listed only when that one goes.

**Since then** a renumbering gives a twin no children (OTHER-240). A child that takes its scope from twins is noted as in doubt like any other, where a cascade had deleted it unlisted:
`child_that_takes_its_scope_from_twins_goes_with_one_of_them`. An insert has already looked its parents up, so that costs a look-up only when such a child's key is updated. Children from before 0.4.0 lack the note.

**The rest, reproduced** by a model-run test on real nodes. Of 40 ways to renumber and delete twins after an upgrade from 0.3.0, eight deleted the child. In each it took its scope from its parent, and a twin was renumbered first. `cascade_takes_a_child_that_0_3_0_wrote_in_sight_of_twins` is expected to fail. By reasoning, such a child has the same cells as one whose writer saw only that twin, and which must go with it.

**In 0.6.0** such a child counts as in doubt if its foreign key is from before 0.4.0, so a cascade spares it ([earlier-releases.md](../earlier-releases.md)).
