# SYNC-310: a release erased rows that the restored depot had

**How it showed.** A table with rows was given scopes, or the mode `depots`. Later the only depot was restored to before that, held its tablet back, and asked for `siding.release`.
The release took from the depot every row of the scopes that no tablet brought. With the mode `depots` that was the whole table.

**Cause.** The fix of [SYNC-61](sync-61-release-of-a-lost-scoping-erased-the-table.md) goes by the sign that the move leaves in each old row. A connected fleet collects those rows in half a minute,
and its case restored the depot sooner than any operator could. After that a tablet sends a live set, which only says that the rows are gone.

**Fix.** A depot that has released something notes each closed row that a live set takes from it. It inserts that row where the rule puts it, under the id that the move gave it, if all of these hold (`closing/rescue.rs`):

- Something was released in that scope after the rule was made, and has not come since.
- No other such row has its successor there. Otherwise the scope has had the move, and the row was deleted afterwards.
- The release did not come with the same merge. Otherwise another depot has seen to the rows, and may have deleted some.

**Options.** Keeping the signs for good would leave every key on every node. Inserting the rows as closed ones again would give them to tablets that joined later.
Parking them in the depots' scope would bring back the rows that a tablet had deleted in a scope which it did deliver.

**Tests.** `release_erases_rows_whose_old_ids_were_collected` and `release_empties_a_table_that_was_kept_on_depots`.

## The rest: a collected row does not say why it went

An independent model-run test of 0.4.0 showed both errors of that guess. A row that a client had deleted after the backup came back. One whose scope column had changed to a scope that was given up was erased.

**Fix.** No rule can tell these apart, since a row that went to a lost scope and one that was deleted leave the same bytes on every survivor. So the move now leaves a record in the global scope, of each row's id and
its destination (`tables/src/database/moving/itinerary.rs`). The rescue inserts a row if every record of it names a scope whose part of that commit was released and has not come. It records its own inserts too.
Only a full depot's records count.

**Cost.** By the format, one or two bytes for each moved row on every node, for good. They tell a tablet how many rows went to each scope.

**Tests.** `release_erases_a_row_whose_region_changed_after_the_backup` and `release_revives_a_row_that_was_deleted_after_the_backup`.

**What is left.** A move that 0.4.0 or an earlier release made has no record, and is still rescued by the guess. Both of its errors have an expected failure in `cases_upgrades_moves.py`.

**In 0.6.0** a move by 0.4.0 is a stated limit, with cases of what happens ([earlier-releases.md](../earlier-releases.md)).
