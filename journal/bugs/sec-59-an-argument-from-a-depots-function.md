# SEC-59: a tablet's function stored an argument that a depot's function had read

**How it showed.** `SELECT stash(note_of(2))` put another region's note in an unscoped table, although the same with a subquery was refused.

**Cause.** An argument counted as the client's own if the client's plan scanned no scoped table. What its functions read was not looked at.

**Fix.** A scoped read by any code without limits counts for the rest of the client's statement.

**Test.** The case `function_of_a_tablet_stores_nothing_that_a_depots_function_has_read`.

**Cost.** One walk over the plan of each statement in a function, until one reads a scoped table. The read counts even if its result goes elsewhere.
