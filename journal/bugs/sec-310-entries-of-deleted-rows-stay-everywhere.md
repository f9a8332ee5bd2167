# SEC-310: the entries of deleted rows stay on every node after a rule

**How it showed.** An edit lost to a delete while its table had no scopes. The table was then given some, and a tablet of another region that joined afterwards listed the edit with its values.

**Cause.** Only visible rows are closed and moved. A deleted row with something to list is not collected either.

**Open.** The delete has erased the row's scope column, so the entry could go only to the depots' scope. That takes a successor which is born deleted, and a roll call for rows that no query shows.
Every member of the time has had those values. `siding.dismiss` removes them.

**Test.** `entry_of_a_deleted_row_stays_on_every_node_after_a_rule`, which is expected to fail.
