# SEC-41: a row that reached a depot after its table was scoped is open to later tablets (open)

**How it shows.** A node that has not heard of a table's rule inserts a row, and a depot moves it to its scope when it arrives. A tablet that joins afterwards, with
altered software, can take that row into its own scope, as in SEC-11.

**Cause.** An admission names the transactions that changed a rule, and this row left the global scope with another.

**Why it is open.** No fix has been tried. A tablet that knew the rule may still have had such a row before it was moved, so its edit must count. An admission
would have to name every such move, or every depot's heads, and each of thousands of tablets has one on every node.

Two other ways were weighed, and not built. Each such move could leave a marker in the table's definition, as a change of the rule does, but upkeep would then change
the schema, which tablets may not, and admissions would grow without end. Or the clocks could say who joined after the move, but a later time does not show that
the admitter had heard of it, so an honest tablet would be refused.

**Test.** `a_latecomer_cannot_fetch_a_row_that_reached_the_depot_after_the_rule`, which is expected to fail.
