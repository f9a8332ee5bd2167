# SEC-26: after a second scope rule, a latecomer can still fetch a table's earlier rows (open)

**How it shows.** A table with rows is given a scope rule, and then another that moves them again. A tablet that joins afterwards, with altered software, can take the rows of
other scopes into its own, as in SEC-11.

**Cause.** Whoever admits a tablet states only each table's present rule, and the rows left the global scope with the earlier one.

**Why it is open.** The present rule could stand for any departure with an earlier version. But a late row may be moved by a depot whose clock is behind, and
an honest tablet that had that row would then be refused. A definition would have to keep its earlier rules.

**Test.** `a_tablet_that_joins_after_a_second_scope_rule_cannot_fetch_other_scopes`, which is expected to fail.
