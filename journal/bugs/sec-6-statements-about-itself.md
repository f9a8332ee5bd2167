# SEC-6: 9 MB of statements about itself stopped a depot's merges

**How it showed.** After a thief had written 90,000 namesakes in its own row, an honest tablet's one row was not merged in 30 s.

**Cause.** The review copied the whole row for each cell, and a node could state anything in any number of its own columns.

**Fix.** The review joins once for each row. A node may state only a namesake that is in the fleet, and that it has relinquished terms that it was on.
An invite that many keys have claimed is read once for each roster, and not once for each key.

**Tests.** `many_statements_about_itself_do_not_stop_a_depots_merges`.

**Cost, and what is left.** A thief can still list any number of shut-out keys under its invite, within its quota. Each costs every node a row for
good, and time in proportion.
`a_tablet_cannot_list_shut_out_keys_without_end` is expected to fail.
