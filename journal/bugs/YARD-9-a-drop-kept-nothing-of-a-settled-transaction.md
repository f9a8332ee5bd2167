# YARD-9: a drop kept nothing of a transaction that the depot had settled

- **Found by:** an independent model-run test of operators' tools.
- **How it showed:** A strict tablet was lost, the depot settled its transaction, and a later `DROP TABLE` left nothing in `siding.removed`.
- **Cause:** With no head of the tablet's writer, the cell passed for a write of whoever had placed it.
- **Fix:** Only the head of a cell's own author can make it a local write.
- **Test:** `--case YARD-9`.
- **The rest:** `_written_by` and the lists [named the depot](YARD-9-a-settled-transaction-counts-as-the-depots.md).
