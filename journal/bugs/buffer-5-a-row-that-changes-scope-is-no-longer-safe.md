# BUFFER-5: a row that changes scope can be left on one depot

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** A row was safe on the head office and a regional depot. The head office moved it to a scope that no other depot holds, and was restored from its latest backup. No node showed the row. The regional depot's batch was held back for the missing half of the move. It is the same if the tablet is not wiped.

**Cause.** We first thought that the nodes of the old scope give the row up. They only stop showing it. The restored depot holds their batch back, as it does any half of a transaction, and the check never called `siding.release`.
After that call the row is back with its attachment and its children, on 0.6.0 too. So nothing is lost, and `is_safe()` was right ([the argument](../scopes-and-safety.md#a-row-changes-scope)).

**Open, as a stall.** The row waits for an operator even if no other member holds the new scope, and so none can have the rest of the move.

**Tests.** `--case BUFFER-5`.
