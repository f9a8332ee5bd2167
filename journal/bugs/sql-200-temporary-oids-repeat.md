# SQL-200: a default drew from an unrelated temporary sequence

**How it showed.** A table has `DEFAULT nextval('s')`, where `s` is temporary. On a peer, or after a restart, that default drew from the first temporary sequence that any session made, which could then not be dropped.

**Cause.** The default names its sequence by OID, and every process numbered its temporary objects from the same start.

**Fix.** Each starts at a random one of the 16 million numbers. So such a default fails, as it does in the node's other sessions.

**Test.** The case `default_draws_from_another_nodes_temporary_sequence`.

**What is left.** For each such default, one temporary object in 16 million still gets its number.
