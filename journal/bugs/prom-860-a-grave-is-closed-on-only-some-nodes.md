# PROM-860: a deleted row is closed on only some nodes, and never moves

**How it showed.** In seed 10009 of `crossed.py` at e5ede1f0, with all three options, `siding.rules` never agreed. Five nodes without scope 1 counted one closed row, and the full depots none. The rows and the conflicts agreed.

**Cause.** A row of scope 1 was deleted and edited while its table's rule was removed, so its grave had cells in both scopes. Then the rule was set again.
`is_closed_grave` asked that all cells be global. That held only where scope 1 was not, so no depot moved the entry, and it stayed listed on every node.

**How it ended.** A grave is closed if the global scope is its present one, whatever it has left elsewhere. The case is `deleted_row_that_once_had_a_scope_leaves_the_global_one`, which fails at c5757dc3.
