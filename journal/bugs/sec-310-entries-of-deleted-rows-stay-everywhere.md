# SEC-310: the entries of deleted rows stay on every node after a rule

**How it showed.** An edit lost to a delete while its table had no scopes. The table was then given some, and a tablet of another region that joined afterwards listed the edit with its values.

**Cause.** Only visible rows are closed and moved. A deleted row with something to list is not collected either.

**Fix.** A deleted row with values to list is closed like any other, so it has its roll call and moves with the rest. The delete has erased its scope column, so its successor is born deleted in the depots' scope.
The old row is erased, and then collected. A late update of a moved row's old id goes the same way.

**Not chosen.** Moving the entries in the background with no roll call would miss a tablet's dismissal. The archive of lost updates keeps neither attachments nor the kind `update_delete`.

**Tests.** `entry_of_a_deleted_row_stays_on_every_node_after_a_rule` and `entries_of_a_table_with_only_deleted_rows_go_to_the_depots`.
