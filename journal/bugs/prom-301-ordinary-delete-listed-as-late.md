# PROM-301: an ordinary delete is listed as a late one

**How it showed.** In seed 206 of `crossed.py --forks` at 92f18315, a table had been given scopes and had lost them again. A row that was inserted afterwards was deleted by a regional depot. Two other nodes had open
updates of it, and committed them 1.1 and 1.6 s later, while tombstones were collected every 200 ms. Every node then listed both values, but as `schema` with `"_deleted": true`, and not as `update_delete`. Nothing was lost.

**Cause.** An update of a row that its own node has collected since the transaction began writes the delete again, so that it is listed with its key. That delete had the update's own version.
A peer that had collected the row too took it for a client's late delete, and the table had a record of copied rows (`is_late_delete_of_copied_row`).

The first guess was `mark_unseen_delete`. A first attempt at a case failed, probably because only the depot had collected the row.

**Fix.** The restated delete has the version that yields, as that of a dismissal has.

**Test.** `an_open_update_of_a_collected_row_is_no_late_delete`.

**What no node can know.** By reading, a client's own delete that comes after its row was collected is still listed so in such a table, even if the row had been deleted and not copied. After the collection both histories leave the
same state: one record for the table, and nothing of the row. Telling them apart would take a record for good of every row that a copy or a move has deleted.
