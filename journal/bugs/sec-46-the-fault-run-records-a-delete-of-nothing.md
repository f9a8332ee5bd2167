# SEC-46: the fault run recorded a delete that had deleted nothing, and so failed now and then

**How it showed.** `every_promise_holds_while_nodes_fail` failed once on a busy machine: every depot showed a photograph's row beside the mark of its delete.

**Cause.** The run's client, not the node. A tablet's transaction locked the row, and another node's move to a scope that the tablet lacks was merged at about that
time, since a merge waits for no lock. A `DELETE` then answers that it has deleted no row, as a trial confirmed. The client did not look, and recorded a delete. The
record has no counts, so that this was the order in the failed run is inferred.

**Fix.** The client records a change of a photograph only if the statement has changed a row. The checker is as it was, so it now also demands that a statement
which reports no row has had no effect.

**Test.** That run itself. The race is rare, and nothing forces it.
