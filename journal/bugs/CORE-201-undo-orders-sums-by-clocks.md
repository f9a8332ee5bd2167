# CORE-201: undo made a sum wrong if a clock was off

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** With a tablet two minutes slow, the undo of its transfer took back only half. With a fast one, it changed a later count.
- **Cause:** A set and an addition are in different cells, so no floor orders them. Undo compared their times.
- **Fix:** It goes by the set's receipt (see [CORE-107](CORE-107-undo-beside-a-concurrent-set.md)). A set that has won is later than any set in the history that won before.
- **Test:** `--case CORE-201`.
- **Cost:** None beyond the receipt. A set of 0.4.0 has none, and is still ordered by its time.
