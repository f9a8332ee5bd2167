# SCHEMA-170: a delete that was undone still counted as having seen an update

**How it showed.** A transaction queried a table, and a peer's update arrived. A delete's trigger archived the new value, and `ROLLBACK TO` or an outer `EXCEPTION` block undid both. A second delete, with the
trigger off, then erased the update, which was in no copy and was not listed. A `RETURNING` that fed an INSERT did the same.

**Cause.** The fix of [PROM-73](prom-73-update-listed-although-a-trigger-saw-it.md) brought it for triggers. What a delete had passed on was noted for the whole transaction, and only the trigger's own `EXCEPTION` blocks took it back.

**Fix.** Such a note is now undone with its savepoint (`Sight::roll_back_to` in `tables/src/database/transaction/merges.rs`).

**Test.** `undone_delete_has_seen_nothing`, after a plain query and after `FOR UPDATE`.

**Cost.** If the undone delete had reported the value to the client, by `RAISE` or `RETURNING`, and the second one does not, the update is listed although it was seen.
