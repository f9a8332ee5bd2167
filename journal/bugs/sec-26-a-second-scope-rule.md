# SEC-26: after a second scope rule, a latecomer could still fetch a table's earlier rows

**How it showed.** A table with rows was given a scope rule, and then another that moved them again. A tablet that joined afterwards, with altered software, could take the rows of
other scopes into its own, as in SEC-11.

**Cause.** Whoever admitted a tablet stated only each table's present rule, and the rows had left the global scope with the earlier one.

**Fix.** Each change of a rule leaves an empty cell of its own in the table's definition, and an admission states the transactions of all those cells. That covers
two depots that change a rule at once, and a parent table that has been dropped since. No clock comes into it.

**Test.** `a_tablet_that_joins_after_a_second_scope_rule_cannot_fetch_other_scopes`.

**Cost.** The disk format has that new cell. An admission reads every definition once, and grows by four bytes for each change of a rule.
