# CORE-212: a NULL in a former sum listed the additions that it had seen

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** One node made all the writes, and listed its own as lost.
- **Cause:** A NULL's cell has no room for the total that its set saw.
- **Fix:** The set's receipt has that total too.
- **Test:** `--case CORE-212`.
- **Cost:** A few bytes in each receipt. Such an entry of 0.4.0 stays until it is dismissed.
