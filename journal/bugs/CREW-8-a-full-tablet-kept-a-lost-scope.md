# CREW-8: a full tablet never heard that it had lost a scope

**Found by** an independent model-run test of sync.

**How it showed.** A batch of 35 MB did not fit in a tablet's 20. The operator took a scope of 80 MB away to make room, and nothing changed, even after a restart.

**Cause.** There were two. The change of scopes came only in the batch that did not fit: peers did tell the tablet of it, signed, but that narrowed only other nodes' rights.
And a node that waited for room handed nothing over, so that a drop which failed on a full disk would not be tried in every round.

**Fix.** A tablet that hears of its own change asks for the batch once more, since peers now leave the lost scopes out. If that finds the disk full too, it goes by what it has heard
(`Node::review_own_scopes`). A node that waits for room hands scopes over, unless a drop has failed during that wait. The hand-over is unchanged, so nothing goes that a depot lacks.

To go by the hearsay at once would have been simpler. But a tablet with room for the new scopes would then show neither, which was [CREW-7](CREW-7-an-old-shortage-emptied-a-reassigned-tablet.md).

**The same mistake nearby.** A reassigned tablet gave its old scopes up first after any failure of its disk, a passing `EIO` or damage included. Only a full disk counts now.

**Tests.** `--case CREW-8`.

**Cost.** One more attempt at the download. No message or format has changed.

**What is left.** A drop is a change like any other. It leaves 2 MB to small commits, and writes a marker and a few deletions for each row. A tablet with less room than that delivers its work, and keeps the scope
until somebody frees some. A file of ballast would have to grow with the rows, and was not tried.
