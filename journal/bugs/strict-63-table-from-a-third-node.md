# STRICT-63: DDL that found a third node's table skipped a strict node's peers

**How it showed.** A strict node was cut off from its required peer, and another depot brought it a new table. `CREATE TABLE IF NOT EXISTS` succeeded, although the peer lacked the table.

**Cause.** DDL that changes nothing need not wait for a peer that has the schema, so that an application can start offline. But that was judged only by this node's own commits.

**Fix.** It also waits if a merge has changed the schema since the last snapshot that the peer was known to show.

**Test.** The case `strict_ddl_finds_a_table_that_a_third_node_has_made`.

**Cost.** Such DDL is also refused if the link is lost within a round trip of a change of the schema by the peer itself.

**After a restart.** Merges are remembered for one run. So the DDL still succeeded if the node was restarted, reached its peer, and lost it again before that had the table.
Now a peer counts only once it has caught up in this run (`peers_lacking` in `net/src/strict/gate.rs`). The case is `strict_ddl_finds_a_table_that_a_third_node_made_before_a_restart`.
Until then such DDL waits for the peer, or gets `58000`, also for a table that the peer has.
