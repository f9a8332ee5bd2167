# SYNC-153: an author that needed the room kept an overwritten attachment until its link broke

This came with the fix of [PHOTO-131](photo-131-freed-on-one-keepers-word.md).

**How it showed.** In seed 31007811 of `large_values`, a tablet over its limit still had the file after eight days. Nothing was lost.

**Cause.** A keeper said that the attachment was overwritten before the tablet had heard that its row had left, so the tablet kept it. Its hourly offer was then the very same as the one that had been answered,
and a link makes no offer twice.

**Fix.** The hourly look forgets the earlier offers of attachments whose rows have left (`find_departed` in `sync/src/blobs/custody.rs`).

**Test.** `an_author_that_needs_room_asks_again_once_the_row_has_left`.

**Cost.** An offer that still waits for a second keeper is sent again each hour.
