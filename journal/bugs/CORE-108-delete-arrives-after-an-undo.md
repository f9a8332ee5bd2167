# CORE-108: a delete that arrived after an undo was lost

- **Found by:** an independent model-run test of the core.
- **How it showed:** A depot deleted all rows and undid that. An offline tablet had deleted one of them on purpose. It was back everywhere, and not listed.
- **Cause:** The row came back under a new id, and a second delete of the old one left no value to list.
- **Fix:** A full depot that merges a later delete of a restored row records that, and lists the new row (`conflicts/late_deletes.rs`).
- **Not chosen:** Applying the delete. A faulty release that deletes on every tablet would then reverse the undo as each returned.
- **Test:** `--case CORE-108`.
- **Cost:** A note and a look-up for each row that two nodes delete. That was not timed. Only full depots have the entry.
- **CORE-124 and 129:** The first fix followed the row through only one undo, and through no scope rule. An independent model-run test found that.
- **See also:** [CORE-123](CORE-123-undo-reverses-an-earlier-delete.md).
