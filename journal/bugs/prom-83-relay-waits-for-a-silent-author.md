# PROM-83: a query waits 30 s for an attachment that a dead tablet has offered through its mate

**How it showed.** A fault run with CI's seed passed, but took 195 s. One depot needed 30 s to fail with `58P01` for each of four lost attachments, where every other node failed at once. Seed 600021 did the same for two.
[attachments.md](../../docs/attachments.md) says that it fails at once if no peer can supply the bytes. 737ac3f has it too.

**Cause.** The mate has passed the author's offer on, so the depot reads from the mate, which starts to fetch for it. The author's connection is silent, and is kept for ten minutes. A node's own query gives up
when no supplier is connected (`wait_for_blob` in `net/src/blobs.rs`), but a relay counts silent links as hope (`fail_hopeless_waiters` in `sync/src/blobs/wants.rs`), so the depot is never told.

**Fix.** A relay of an attachment fails once all who might supply it count as disconnected, unless bytes have come for a query (`waits_for_lost_peers`). A relay in the background does so too,
since a query joins it without a word to the mate. When such a peer is heard again, its offers are passed on anew, so that the depot does not wait for its next question. Ordinary values are left as they were.

**Tests.** `query_waits_for_an_attachment_that_a_mates_dead_peer_offered`, and the control `attachment_comes_when_a_mates_lost_peer_is_back`. Both are run by hand. It cost nothing.
