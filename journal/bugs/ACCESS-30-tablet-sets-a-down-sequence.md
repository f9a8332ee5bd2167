# ACCESS-30: a tablet could call `setval` on a `down` table's sequence

- **Found by:** a model's reading of the access rules.
- **How it showed:** The call succeeded, and bound the depots.
- **Cause:** Only writes of rows were checked.
- **Fix:** It fails with `42501` if the node may write none of the tables that the sequence fills.
- **Test:** `--case ACCESS-30`.
- **Cost:** A script that resets all sequences must leave those out on a tablet.
