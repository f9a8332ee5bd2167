# PROM-12: a tablet's new child vanished for a while from beside its parent

**How it showed.** A parent left a region and came back. A depot that had heard only of the first move got a tablet's new child, and sent it after the parent. The tablet knew
of both moves, and showed the parent without the child. Nothing was lost, and the child returned once a node of both regions had heard of everything. Seeds 1012 and 1015 of
`record.py`, which used to excuse this. 737ac3f has it too. Seeds 1101 and 1131 have the same history.

**Cause.** The depot's drag (`store/src/crdt/location.rs`) is a relocation like any other. A node that holds only the old region took it, although it knew that the parent's
move had been undone, and dragged only children that were in its own scopes.

**Fix.** Such a node now drags the child back itself, if the parent's location outranks the drag. It writes the very cell that a depot would. For that a child that was dragged away stays in its
parent's list, and the scope that it left is told if it gets another parent. Otherwise the tablet would take back a child that is no longer that parent's.

**Tests.** The case `late_child_leaves_a_parent_that_has_come_back`, `a_late_child_is_with_a_parent_that_has_come_back_whichever_news_comes_first` and
`a_child_that_has_changed_its_parent_or_died_elsewhere_does_not_come_back`.

**Cost.** A tablet keeps one more key for each child that has left it, which is a change of the disk format. It looks for the children of every row that moves in, and reads those that
move out once more. A region that a child has left learns the ids of its later parents.

**What is left.** The child comes back as that region last knew it. What was done to it elsewhere, a delete included, shows once a node of both regions has passed it on, as for any row.

That is no bug: the tablet shows an older state of a row until it hears of a newer one. A delete that the parent's mover knew of arrives with the move, as
`a_child_that_has_changed_its_parent_or_died_elsewhere_does_not_come_back` checks.
