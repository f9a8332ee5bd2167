# SYNC-221: a tablet made a root up in a scope that it had hidden

**How it showed.** A tablet had hidden scope a, and held b. A row was then inserted in a, moved to b, and moved back. The tablet synced with a mate of scope a that had not heard of the row.
The mate showed it with none of its values, until it met a node that had the insert. The simulation found it, when rows moved behind a regional depot and no transaction wrote in the global scope.

**Cause.** If a row returns to its first scope and the insert is not there, the insert is taken to be lost for good, and a copy of the root takes its place (`replace_root` in `store/src/gc/live_set.rs`).
That asked only whether the node held the scope. But a hidden scope lacks every insert since it was hidden. The values were rightly not forwarded there, so the root went to the mate alone.

**Fix.** No root is replaced in a hidden scope. A node that shows the scope does that, if it is needed.

**Test.** `a_row_that_returns_to_a_hidden_scope_is_given_no_root_there`. It cost nothing.
