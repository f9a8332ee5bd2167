# SEC-41: a row that reached a depot after its table was scoped was open to later tablets

**How it showed.** A node that had not heard of a table's rule inserted a row, and a depot moved it to its scope when it arrived. A tablet that joined afterwards, with
altered software, could take that row into its own scope, as in SEC-11.

**Cause.** An admission named the transactions that changed a rule, and this row left the global scope with another.

**Fix.** An admission also names each writer that has taken a row out of the global scope, with the time up to which the admitter has that writer's transactions. The time
comes from the writer's signed head, so a thief cannot raise it and have an honest tablet refused. An index finds those writers (`store/src/crdt/departure.rs`).

**Tests.** `a_latecomer_cannot_fetch_a_row_that_reached_the_depot_after_the_rule`, and for the honest side `a_late_edit_counts_from_a_tablet_that_joined_before_the_row_was_moved`.

**Cost.** One more key on disk for each row that has left the global scope, and about 18 bytes in an admission for each such writer. The admission's format changes.

**What was left.** Two rare kinds of row are as open as before. A child that a merge drags out of the global scope keeps its own version, which does not
say when it left. That takes a table with a scope parent whose own table was still unscoped. And an admission names only 256 writers of tablets, or a thief could swell all of them.
`a_latecomer_cannot_fetch_a_late_child_that_was_dragged_to_its_scope` shows the first, and is expected to fail. The drag's place in the sync order would say when it was made, but a thief can
send the same cell at a place of its own.

No fix has been built for either, and neither is proved impossible. For the child, two were worked through against the code:

- *Go by the drag's rank, which names the moves of its ancestors.* An admitter that has those and the child's insert need not have dragged it. A tablet that lacks the parent's scope cannot, and nor can a depot
  whose parent still awaits its values. Either hands the child to the newcomer, whose honest edit would then be refused for good.
- *Have an admission list the tables that have no row left in the global scope.* That would refuse nobody. But the store counts rows only by table, so it takes a new count, or a scan for each newcomer.

The way round in docs/security.md, which gives the rows new ids, closes both kinds.

**How it ended.** A late row or child is [closed and inserted anew](../closing.md) like the others, and the test passes as `a_latecomer_cannot_fetch_a_late_child_of_a_row_that_was_unscoped`. A late child of a row that an earlier release has moved is still dragged.
[SEC-19's page](sec-19-a-latecomer-deletes-through-a-mate.md#why-no-check-of-batches-can-close-it) shows why a better guard would not close it, and what would.
