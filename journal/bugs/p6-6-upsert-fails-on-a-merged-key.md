# P6-6: `ON CONFLICT` failed with 23505 on its own key

**Found by** an independent model-run check of the promises. When two nodes loaded the same 10,000 rows, 15 loads of 150 failed.

**Cause.** The statement found the key free and reserved it, but a merge heeds no reservation, and the insert looked at a newer snapshot.

**Fix.** If the insert finds a duplicate in an arbiter, or an arbiter has a row by then, the statement looks again (`insert_unless_taken`). Nothing has been written at that point.

**Not chosen.** The insert could skip the reserved keys. That leaves two rows and a conflict where an update was possible, and still fails if the merged row shares another key too.

**Tests.** `--case P6-6`.

**Cost.** After such a race the keys stay reserved until the transaction ends.
