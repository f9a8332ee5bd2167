# ACCESS-20: only the tablet enforces the mode `down`

**Found by** a model's review of the documented limits. It is open.

**How it shows.** A tablet with altered software writes a `down` table, and every node takes that. `a_thief_cannot_write_a_table_that_tablets_only_read` is expected to fail.

**Why no check was built.** Three were worked through against the code:

- *Refuse a tablet's writes from after the mode.* An offline crew's earlier writes must count, and a write's time and dependencies are the tablet's own word.
- *Refuse those of a tablet that joined after the mode,* as `staging/late_edits.rs` does for scope rules. A head signs no rows, so the thief puts the cell in a depot's lane that it relays, as in [SEC-19](sec-19-a-latecomer-deletes-through-a-mate.md).
  Or it gives the write to a mate that lacks the schema, whose own work would then be refused with it.
- *Take such rows only from depots.* Honest tablets bring them too: to a restored depot, between depots that are apart, and as the copies that a moved parent drags along.

**What can close it.** Depots could sign each cell of such a table, as they do those of the schema. That is 96 bytes and a check for each value, and the present rows would have to be written again.
