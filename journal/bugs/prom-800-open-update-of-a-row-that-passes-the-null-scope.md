# PROM-800: an open update misses a row that has passed through the NULL scope

**How it showed.** In seed 10009 of `crossed.py` at 05d1c44e, a regional depot added to the sum of a row in scope 2. Before it committed, the row's scope became NULL and then 3, which gave it a new id.
The commit succeeded. Every node showed the rest of that transaction, and the sum lacked the addition, which was listed as `update_delete`.

**Cause**, by reading. `ClosedRows::allow_write` looks for a successor only if the statement saw the row in the global scope.

**Test.** `addition_that_is_open_while_its_row_passes_through_the_null_scope_counts`, which fails at c5757dc3 too.

**How it ended.** The commit goes by the row as it is stored, wherever the statement saw it. It fails with `55000` if the row is closed, and with `40001` if it has a successor or has been collected.

Looking for the successor of a collected row, as for PROM-303, is not enough: the node may not hold its scope. So an open write of a row that was merely deleted and collected now gets `40001` too.
The check costs one more read for each changed row, which was not timed. Both apply only to a node that has had a closed row since it started.

Two more cases under `--case PROM-800` cover the row that is still closed, and the successor that is not held. Both fail at c5757dc3.
