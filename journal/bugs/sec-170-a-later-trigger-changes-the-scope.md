# SEC-170: a tablet's trigger can keep a row that a later trigger gives to another scope (open)

**How it shows.** A depot's client offers a row in a tablet's scope, say by the column's default. The BEFORE INSERT trigger of that tablet, which may change the schema, copies a value to an unscoped table.
A depot's trigger that fires later then gives the row to another scope. The tablet reads the copy.

**Cause.** A trigger's limits follow the scope that the row has when it fires (`grant_for_trigger` in `sql/src/reach.rs`).

**Not fixed.** No fix was tried, for lack of time. To limit every trigger that has a later one would refuse honest ones. A fix would note that limited code has stored something for this row, and refuse
the statement if the row then ends outside the author's scopes.

**Test.** `trigger_of_a_tablet_keeps_a_row_that_a_later_trigger_gives_to_another_scope`, which is expected to fail.
