# SEC-50: the honest functions and triggers of a node with scopes were refused on depots

**How it showed.** After the fix of SEC-18, a depot's clients got `42501` from a report, a procedure that inserts its arguments, or a trigger that checks a parent,
fills a column from it or keeps a history. That was so even for rows of the author's own scope. All of it had worked before.

**Cause.** The fix judged whole tables, and took every argument for another scope's value.

**Fix.** It judges rows (`sql/src/reach.rs`). Limited code may do what its author could, and with other scopes' rows what takes no value out of them. Each row that it
scans is judged before any condition sees it, since an error's text can carry a value. So is each row that it changes, by a cascade or `ON CONFLICT` too.

**Tests.** The cases of SEC-50: three for honest code, and two for a thief's.

**Cost.** Limited code reads each scoped row twice, and on one thread. What a client passes to such a function as an argument can be stored in an unscoped table, which
is no more than SEC-40 allows.

**A second fix.** Its trigger could still not keep a parent's count. It may now change the parents and the children of the client's row, in that row's scope (`sql/src/relatives.rs`). A trigger that
such a change fires reaches only the parents that its row had before, so code cannot walk to the rest of the scope or name a row for itself. A BEFORE trigger can still give the client's row
another parent, and so choose one row for each that the client writes. The cases are `trigger_of_a_tablet_updates_a_parent_of_another_scope_on_a_depot` and
`trigger_of_a_tablet_changes_only_its_rows_relatives_in_another_scope`.

**What is left, and why.** The trigger cannot change a row that no foreign key joins to its own, such as a region's tally, nor copy its row to an unscoped audit table. A crew's tally and a thief's
overwriting of a region's rows are the same statement on the same schema, and so are an audit and the theft of SEC-18. One must be refused and the other not, and only a person can tell which it is.
That is what writing the trigger anew on a depot says. `trigger_of_a_tablet_updates_an_unrelated_row_of_another_scope_on_a_depot` shows it, and is expected to fail. Nor can such code store anything after a
scan that has passed other scopes' rows, or use cursors.

**How it ended.** The right was taken away: [only a full depot changes the schema](../schema-rights.md). The cases above went with it, and
`no_node_with_scopes_changes_the_schema` shows that the statements which they began with are refused.
