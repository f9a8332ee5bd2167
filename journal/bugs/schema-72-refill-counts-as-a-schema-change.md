# SCHEMA-72: copying and deleting rows counted as a change of the schema

**How it showed.** A depot copied a row and deleted it. A REPEATABLE READ transaction on a peer then got 40001 or 42P01 for tables that its own node had altered or made.

**Cause.** A fix for SCHEMA-5 recorded a table's first refill in its definition, and a snapshot keeps its schema once a definition has been merged.

**Fix.** That record is gone. A node that collects a row with the mark of a refill keeps one death record for the table and scope, which travels with live sets and backups
as the others do. That also covers a tablet's refill, which could not write to the schema.

**Tests.** `refill_leaves_a_peers_snapshot_alone` and `restored_tablets_delete_is_undone_by_a_tablets_collected_refill`.

**Cost.** A key of 29 bytes for each such table and scope. No layout has changed. A delete that meets a tablet's refill is now listed, as with a depot's, even if that row was not copied.
