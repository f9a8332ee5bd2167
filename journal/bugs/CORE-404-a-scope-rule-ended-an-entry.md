# CORE-404: a scope rule ended the entry of a deleted late insert

- **Found by:** an independent model-run test of the core.
- **How it showed:** A late insert's value in a dropped column was listed, and its row was deleted. The entry vanished when the table got its first scope rule.
- **Cause:** The rule copies such a row to the depots, with a delete that names the writes which it saw. The listed value has the same version as the insert's other values, so it passed for seen.
- **Fix:** That delete names no version of a value that is still listed.
- **Test:** `--case CORE-404`.
- **Cost:** One more pass over the cells of each such row. An entry that has already vanished does not come back.
- **The rest:** The entry also ended if its row was moved and then deleted. Every delete now [names the cells that it spares](../what-a-delete-saw.md), which has replaced the first fix.
