# SYNC-800: a row that had come back was still said to have left

**How it showed.** Seed 204 of `backlogs_in_steps`, at 380fd907. A row goes from scope C to B and back, and a transaction then writes it in C together with an unscoped row. A tablet of A and B, which has
not heard of the return, moves the row to A and wins. From a mate it gets the unscoped half, and shows that beside the row without its write. It lasts until a depot has had the move.

**Cause.** C's writer had an `Awareness`: "I have written no row of the exit to B since this position". The tablet's arrival in A has that exit as its route, so the record excused every later position of the
writer's. But the writer took the record back only for a write to a row that was away at the time. A write to one that had come back left it standing, and false.

**Wrong guesses.** That it needs the global scope, which real rows no longer move out of, or steps, or relays. In the seed B was the global scope, but ordinary scopes do as well, with plain SQL on real nodes.
We also first looked for the fault in the rule for raced moves, which makes the loser's scope one that the row has lived in. That is no news for a row that has lived there before.

| option | verdict |
| --- | --- |
| An awareness counts only for its own exit, and never by a route | Reasoned. It is safe, but every move onward would need a node with the first scope and the last, though nothing was concurrent. |
| A lost race is always a new arrival | Reasoned. The loser's location is overwritten, and may never reach the node that would have to notice. |
| Any write to a row that has moved takes back all awareness of its scope | Reasoned. Rows that have only come in would cost waits, and a record for every node. |
| Tell a return by the places of the row's cells | Reasoned. A node may bring the row back before it has had the earlier stay. |
| **A write to a row that has lived in B takes back the awareness of exits to B** | Chosen (`Findings::may_write_row_of`). |

A row that has left by an exit is either still away, or has that exit's scope among its past ones. The rule covers both, so the record is true however the row came back.

**Cost.** Where rows move both ways between two scopes, a write to one that has come from the other makes its writer's lane need a clearance again, and renews its awareness if it has one. It was not measured. No format changed.

**Tests.** `a_move_that_beats_a_rows_return_…` in `sync/tests/sync/returning.rs`, of whose first 16 variants 10 tore, and the case of SYNC-800.
