# PAWL-3: `delivered_through` stands still for a tablet that leaves before its word

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** (a) A tablet sends a photograph over a slow link, and is switched off as soon as `reached_depot()` is true. The office has everything, and `delivered_through` stays at the time before, or NULL. (b) A tablet's mate fetches its row and its photograph, and takes both to the office later. The time does not move either. So by reading it never moves for a tablet that ends each visit with some photograph owed. On 0.7.0 it moves in both cases, and `docs/office.md` says that it follows a tablet's work within seconds.

**Cause.** Read, and the controls agree. `mark_peer` (`net/src/fleet/office/marks.rs`) keeps the probe's time only in the connection's task until the word comes, and the word is all or nothing. The author looks again at intervals of up to 10 s (`authors_word.rs`). For a mate it lowers the bar for rows to `Reached::Peer`, but `owed` still wants a keeper's receipt for each attachment.

**Fix.** The author answers as soon as it owes no row, and names the files that it still owes. The mark waits until each of those is on the asker, or is named no more ([The author's word](../the-authors-word.md)).

For (b), a mate's copy of the file counted at first, which was SPUR-5. Now the mate's mark names the files, and the full depot waits until it has them ([provisos](../the-authors-word.md#provisos)).

**What is left.** If such a file's row is gone and only another depot gets the file, the time stands still until the tablet's next word.

**Tests.** `--case PAWL-3`. The controls are in `cases_office_word_after_a_visit.py`.
