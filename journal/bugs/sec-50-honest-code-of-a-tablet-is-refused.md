# SEC-50: the honest functions and triggers of a node with scopes were refused on depots (partly open)

**How it showed.** After the fix of SEC-18, a depot's clients got `42501` from a report, a procedure that inserts its arguments, or a trigger that checks a parent,
fills a column from it or keeps a history. That was so even for rows of the author's own scope. All of it had worked before.

**Cause.** The fix judged whole tables, and took every argument for another scope's value.

**Fix.** It judges rows (`sql/src/reach.rs`). Limited code may do what its author could, and with other scopes' rows what takes no value out of them. Each row that it
scans is judged before any condition sees it, since an error's text can carry a value. So is each row that it changes, by a cascade or `ON CONFLICT` too.

**Tests.** The cases of SEC-50: three for honest code, and two for a thief's.

**Cost.** Limited code reads each scoped row twice, and on one thread. What a client passes to such a function as an argument can be stored in an unscoped table, which
is no more than SEC-40 allows.

**What is left.** Its trigger still cannot update or delete other rows of a scope that its author lacks, such as a parent's count, since code must not gain the
right to change other scopes. `trigger_of_a_tablet_updates_a_parent_of_another_scope_on_a_depot` shows that, and is expected to fail. Nor can it store anything after a
scan that has passed such rows, or use cursors. Written anew on a depot, it can do all of that.
