# PROM-301: an ordinary delete is listed as a late one

**How it showed.** In seed 206 of `crossed.py --forks` at 92f18315, a table had been given scopes and had lost them again. A row that was inserted afterwards was deleted by a regional depot. Two other nodes had open
updates of it, and committed them 1.1 and 1.6 s later, while tombstones were collected every 200 ms. Every node then listed both values, but as `schema` with `"_deleted": true`, and not as `update_delete`. Nothing was lost.

**Cause.** An update of a row that its own node has collected since the transaction began writes the delete again, so that it is listed with its key. That delete had the update's own version.
A peer that had collected the row too took it for a client's late delete, and the table had a record of copied rows (`is_late_delete_of_copied_row`).

The first guess was `mark_unseen_delete`. A first attempt at a case failed, probably because only the depot had collected the row.

**Fix.** The restated delete has the version that yields, as that of a dismissal has.

**Test.** `an_open_update_of_a_collected_row_is_no_late_delete`.

**A client's own late delete** was listed so too, if any row of its table had been copied. That was first taken for something that no node can know, but a depot knows it when it collects the row. It now keeps the ids of plainly deleted rows
beside their last writes, as runs of neighbours, and takes the mark back (`judge_late_delete`). `a_late_delete_is_listed_only_if_its_row_was_copied` failed before.

A record of each copied row would have gone into every live set for good. Kept on depots alone it would fail on the wrong side, since a depot without it would hide a delete that a copy has missed.
