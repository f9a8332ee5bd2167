# CREW-3: keepers with no history signed a photograph away

Found by an independent model-run test of sync.

**How it showed.** Two regional depots had `--history-days 0`. The head office deleted a row before its photograph had come, the tablet was safe, and an undo gave `58P01`.

**Cause.** A keeper with no history signs for a file with no row without fetching it, and two such receipts ended the custody.

**First fix.** Only a full depot can undo. So a regional depot with no history passes such an offer on, and signs only after a full depot has.

That left a full depot with no history signing without the bytes. And two such keepers that had signed for a live row freed the file at its delete, even if the head office had yet to fetch it. No node knew another's setting.

| Option (all but the last only reasoned about) | Verdict |
| --- | --- |
| A keeper with no history waits for every other full depot's receipt | An offer names one keeper, and full depots need not be connected. Two with no history would wait for each other. |
| It always keeps the file for a week | An undo on the eighth day loses it, and `--history-days 0` no longer erases. |
| Peers tell their settings on each connection | The depot that matters is the one that is down. |
| **Each full depot states its days in a row, and keepers go by the longest** | Chosen (`sync/src/blobs/undo_days.rs`). The first fix is deleted. |

A depot that has stated nothing counts as having the default, so a fleet with no other setting writes no row. One start with `--history-days 0` must still erase, as the manual says, although the other depots then have 30. So the files that had no row when a keeper first ran with no history are not kept for others.

**Tests.** `--case CREW-3`.

**Cost.** A keeper with a short history or none now has deleted attachments for as long as the longest history of a full depot.

**What is left.** A keeper of 0.7.0 goes by its own setting, and a full depot of 0.7.0 with more than 30 days states nothing.
