# SYNC-311: what is listed for rows that are given scopes

Three faults lay between [closing rows](../../docs/scoping.md) and the lists.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A lost update that a tablet had dismissed came back. | A dismissal is a write, but was not refused in a closed row. It came after the tablet's answer, so the move missed it. | It fails with `55000`. A full depot may still dismiss, with the right to change the schema, which orders it with the move. | `dismissed_update_of_a_closed_row_comes_back` |
| Entries of over 30 days no longer joined with their rows, and did not end with them. | The archive names a row by its id. | The mover rewrites those ids in a second commit. In the first they would make the rows depend on the depots' scope. No depot archives from a closed row. | `archived_entries_keep_the_old_ids_of_rows_that_are_given_scopes` |
| A late edit was listed with `"column 2147483646": null`. | The cell that leads to the new row passed for a part of the key. | It is left out. | `late_edit_of_a_moved_row_is_listed_with_a_column_that_does_not_exist` |

**A crash between the mover's two commits** left archived entries under the old ids: all 5,000 in `archived_entries_follow_their_rows_after_a_crash_in_the_move`.
Each start now repeats the second commit in the background. That costs a look-up for each archived entry of a scoped table, and mends what 0.4.0 left too.
