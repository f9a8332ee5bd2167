# SEC-170: a tablet's trigger kept a row that a later trigger gave to another scope

**How it showed.** A depot's client offered a row in a tablet's scope, say by the column's default. The BEFORE INSERT trigger of that tablet, which may change the schema, copied a value to an unscoped table.
A depot's trigger that fired later then gave the row to another scope. The tablet read the copy.

**Cause.** A trigger's limits follow the scope that the row has when it fires (`grant_for_trigger` in `sql/src/reach.rs`).

**Fix.** A statement notes which BEFORE triggers have had limited code store something. Once the last has fired, it fails with `42501` if the row has left the scopes of such a trigger's author
(`check_reach_to_reroute`). A trigger that only changes its row, or takes a number from a sequence, goes on working. So does one that stores, for the rows that stay.

**Tests.** `trigger_of_a_tablet_keeps_a_row_that_a_later_trigger_gives_to_another_scope` and `trigger_of_a_tablet_is_refused_only_if_it_stores_and_the_row_is_rerouted`.

**Cost.** An honest trigger of a tablet that logs such a row is refused too, as it would be had the client named the other scope.

**What belongs to other bugs.** The failure does not take back a `setval`, a `setseed` or a session's advisory lock, so these can still keep a number ([SEC-61](sec-61-what-limited-code-can-still-learn.md)).
And the tablet can keep the depot's trigger from firing, by skipping the row first or by dropping that trigger ([SEC-40](sec-40-the-schema-decides-where-rows-go.md)).

**Second reading.** The refusal held for `COPY`, `MERGE`, `UPDATE`, `ON CONFLICT DO NOTHING`, a child that is given another parent, a function in the trigger's `WHEN`, and a `DO` block that catches the error. Rows that stay were taken.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
