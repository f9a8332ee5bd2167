# SEC-200: a tablet's function stored what another tablet's function had read

**How it showed.** Tablets of regions 1 and 2 may both change the schema. Region 2's function returns a note of its own region. A depot's client ran `SELECT stash(note_of(2))`, and region 1's `stash` put that note
in an unscoped table. A view by region 1's tablet could learn it too, by which function it called.

**Cause.** A statement noted reads by code without limits (SEC-59), and reads by limited code outside its author's scopes. A read within them counted for nothing, although another author may lack them.

**Fix.** The statement also notes the scopes whose rows limited code has used. A function whose author lacks one of them is then treated as in SEC-59, and stores nothing (`has_only_clients_values` in `sql/src/reach.rs`).

**Test.** `function_of_a_tablet_stores_nothing_that_another_tablets_function_has_read`.

**Cost.** As in SEC-59, the function is refused for the rest of that statement, even if its own argument came from the client. That includes an INSERT of several rows that calls it for each,
once a tablet's trigger has read another scope for an earlier row.
