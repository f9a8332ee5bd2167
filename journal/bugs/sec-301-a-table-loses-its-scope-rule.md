# SEC-301: a table lost its scope rule, or its mode

**How it showed.** One depot gave a scoped table the mode `depots`. Another, after `siding.take_schema()`, gave it `down`, or only created it too. The rule was gone, and `both` then gave every tablet every region.
A later scope rule on the other branch undid `depots` at once. With no fork, the column of a waiting rule could be dropped, to the same effect, and renaming its key kept the table on depots.
A table whose scope parent had been dropped was dumped with no rule.

**Cause.** The mode, the waiting rule and the table's age were one cell, which a creation wrote too. DDL looked only at the rule in force.

**Fix.** Each has a cell of its own, among those that a second creation cannot undo. The rule is recorded in every mode, and the mode `depots` decides the rule in force whenever a definition is decoded.
To have the check after a fork repair it was turned down, since a depot that has both branches would send rows out before the check reached it.
A waiting rule holds its column and follows its key's name. A rule that cannot be stated is dumped as `depots`, and keeps its table from leaving that mode.

**Tests.** `table_whose_rule_has_lost_its_parent_does_not_leave_the_depots`, `fork_keeps_both_the_mode_depots_and_the_scope_rule`, `waiting_rule_keeps_its_column_and_follows_its_keys_name`, `table_whose_scope_parent_was_dropped_is_restored_on_depots`.
