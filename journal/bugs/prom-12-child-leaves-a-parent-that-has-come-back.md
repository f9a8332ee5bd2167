# PROM-12: a tablet's new child vanishes for a while from beside its parent (open)

**How it showed.** A parent left a region and came back. A depot that had heard only of the first move got a tablet's new child, and sent it after the parent. The tablet knew
of both moves, and showed the parent without the child. Nothing is lost, and the child returns once a node of both regions has heard of everything. Seeds 1012 and 1015 of
`record.py`, which used to excuse this. 737ac3f has it too. Seeds 1101 and 1131 have the same history.

**Cause.** The depot's drag (`store/src/crdt/location.rs`) is a relocation like any other. A node that holds only the old region takes it, although it knows that the parent's
move has been undone, and cannot drag the child back from a region that it lacks.

**To try.** Show a child whose latest relocation is a drag after a move of the parent that has since been beaten.

**Test.** The case `late_child_leaves_a_parent_that_has_come_back`.
