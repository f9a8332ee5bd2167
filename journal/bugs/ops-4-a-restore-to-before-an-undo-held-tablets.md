# OPS-4: a restore to before an undo held the tablets back

Found by an independent model-run test of 0.4.0.

**How it showed.** The only depot was restored to before a `siding.undo`. It then held its tablet's batches back until a release, though the tablet had every row.

**Cause.** An undo records itself in the depots' scope, in the same transaction. Its rows therefore depended on a part that only the lost disk had.

**Fix.** While the fleet has no other full depot, the rows do not depend on the record (`WriteSet::write_aside`). Both are still one commit. A depot that joins later gets the record with its first copy.
We did not move the record to the rows' scope, where a stolen tablet could forge one and so prevent the undo of its own deletes.

**Test.** `depot_that_is_restored_to_before_an_undo_holds_its_tablets_back`.

**What is left.** The restored depot does not know that the undo was done, as was so after the release. With a second full depot the dependency stays, so that neither undoes a transaction twice.
A record that is lost before that depot has it still takes a release.
[Passing held work on](../ending-waits.md) does not help, since no survivor has the record. Nor can the second depot tell a lost record from a late one, and without it would take the same additions back again.

**Cost**, by reasoning. With one full depot, an undo's rows can reach a node without its record.

`undo_that_is_lost_before_a_second_depot_has_it_holds_tablets_back` is expected to fail.
