# DRIVER-100 and 105: a migration that added and filled a foreign key panicked

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** On a depot with a peer, `ADD crew_id ... REFERENCES` and an UPDATE in one transaction failed with `XX000`. So did a change of type after a new scope key (DRIVER-105).

**Cause.** Two places took a key's columns from the transaction's schema and its table from the snapshot's, which has only what is committed.

**Fix.** Both use the transaction's schema.

**Tests.** `--case DRIVER-100`, with random orders of steps that shift a key, and `--case DRIVER-105`.

**Cost.** Not measured.
