# SEC-111: `ALTER FUNCTION` on a depot lifted the limits of a tablet's function

**How it showed.** An administrator ran `ALTER FUNCTION ... SET search_path = public`, as one does for every function to harden a database. The tablet's function
could then copy any scope's rows to an unscoped table.

**Cause.** A function's author is whoever has signed the cell with its body, and its options are in that cell too.

**Fix.** `ALTER FUNCTION` stores the scopes of the authors so far in a cell of their own, and they go on counting. `CREATE OR REPLACE` clears it. Whoever signs that
cell counts as an author too, so a tablet gains nothing by writing it.

**Test.** The case `function_of_a_tablet_loses_its_limits_when_a_depot_alters_it`.

**Cost.** A function's definition can have one more cell. Scopes that the author is given later do not count until the function is replaced.
