# SHUNT-5: a delete that nobody claimed erased a mate's late addition

- **Found by:** a model-run check of [claims](../claims.md), by reading. It was then reproduced with 0.6.0, in three orders.
- **How it showed:** A restored tablet added to a row that had since got its first scope. A restored mate saw that, deleted the row, and was lost before it heard of the move. The row lived on without the addition, and the only entry had `_deleted`.
- **Cause:** The delete erased the addition under the old id, so the adder's claim found nothing. The delete itself had no claim.
- **Fix:** A claim [names its author's edits](../accounts.md), even erased ones. If a delete has erased one that the successor lacks, the delete is applied, as in a row that never moved.
- **The limit:** If the adder is lost too, nobody signs either write. The delete is listed, and has destroyed the only copies of the value. To apply it would be to apply bytes that any tablet can make up.
- **Test:** `--case SHUNT-5`.
