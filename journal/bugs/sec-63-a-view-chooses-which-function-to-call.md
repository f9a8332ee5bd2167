# SEC-63: a tablet's view spelled a value out by which function it called

**How it showed.** For each letter of another region's note, the view called a function with no arguments, which appended its own letter to an unscoped table. A
check could do the same.

**Cause.** A function with no arguments was taken to know nothing of any row.

**Fix.** One that a view, a check or an argument's default names stores nothing when stored SQL calls it, unless the client's statement reads only unscoped
tables.

**Test.** The case `view_of_a_tablet_spells_a_secret_by_which_function_it_calls`.

**Cost.** One pass over the catalog for each such call of limited code. A column's default can still store, unless one of those names its function too.

**Since then** [only a full depot changes the schema](../schema-rights.md). That closes what was left, and the sandbox and its cases are gone.
