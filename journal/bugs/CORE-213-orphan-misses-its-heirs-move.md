# CORE-213: an orphan was left behind by the row that had replaced its parent

- **Found by:** an independent model-run test of the core.
- **How it showed:** An offline tablet replaced a parent and then moved it. The child, which had no foreign key, stayed and was listed.
- **Cause:** Only a depot's upkeep gives an orphan its heir, and by then that was in another scope.
- **Fix:** An orphan also follows the only row with its key if that was inserted in the orphan's scope, and has the key in that scope's cells. Only a holder of the scope can write those. To look for children at each insert of a parent would scan a table that has no index.
- **Cost:** The child follows a moment after its parent.
- **Test:** `--case CORE-213`.
