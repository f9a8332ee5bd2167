# A crew's links together

**Problem.** In `week-end` each tablet downloads its seven mates' weeks, and that takes 50 of its 52 s. A crew that shares a hotspot has eight poor links and a fast network between them.

We first measured what offers and trimming already did there. These are single runs of `week-end --regions 1 --scale 0.1 --table-scale 0.01 --link-scale 0.2`: one crew of eight, a tenth of a week each, and links of 1 Mbit/s.
All nine nodes shared three busy cores, which set every time under about 20 s. Every answer was right.

| | MB up | MB down | busiest link, s | slowest node, s |
| --- | --- | --- | --- | --- |
| No hotspot | 3.8 | 23.8 | 23.9 | 29.1 |
| `--hotspots`, before | 3.4 | 0.4 | 3.7 | 13.8 |
| with the pool | 3.6 | 0.2 | 5.5 | 17.4 |
| `--hotspots --met-before`, before | 3.4 | 0.1 | **26.9** | 28.7 |
| with the pool | 3.5 | 0.1 | 5.3 | 9.8 |
| `--hotspots --crew 4`, before | 3.6 | **13.1** | 13.5 | 23.0 |
| with the pool | 3.6 | 3.7 | 4.3 | 21.4 |

**Wrong guess: that the plain scenario needed anything.** Each mate's promise arrives before the depot's, and trims it. Two other cases were bad. A crew that has synced on the way home uploads all eight weeks over one link,
since the first offer takes everything. And what the depot has from anybody else is downloaded by each tablet.

## The options

Only the last was built. The others were reasoned.

| option | |
| --- | --- |
| Elect one tablet to download | Once, but over one link, and its mates wait for it to merge and encode again. |
| Each tablet takes some lanes of the depot's promise, and uploads only its own | A step ends at a cut of all lanes. Two tablets' cuts differ, so each step waits for a later one of the other's, and nothing shows until the end. A tablet must also pass on what it cannot apply. |
| QUIC over several paths, through tunnels | s2n-quic has one controller for a connection, and takes reordering for loss. |
| Mates fetch pieces by their hashes, each a fixed share | A round trip more, and the crew goes at the pace of its worst link. |
| **The sender deals pieces out to whichever link has room** | Sync's frames do not change, so steps, moves, parcels and resuming needed no new rule. One mechanism serves both directions. |

Pieces are enciphered so that no rights need checking. The other way was to pool only mates with the same scopes, but a frame can be on its way while scopes change, and a hash would have been enough to fetch a piece by.

Frames on their way cannot be taken back, because a gap in the bulk stream could be staged as if it were rows. So a frame is handed to the pool only once all pieces of the last have left.

The simulation sends every bulk frame of its `pooled` runs through real pools and compares it with the one that comes out, while mates crash, leave and fall silent. It found nothing.

## What it costs

- About 50 bytes of the depot's link for each 16 kB and tablet, and as much again in packets that say `Got`.
- A tablet keeps up to 8 MB for a minute.
- A tablet's own rows can wait behind two pieces for each mate.
- Chunks that differ by one row share nothing. Mates that are at different places in a lane are each sent their own, though over all links.
- A carrier's outage makes its pieces late. With `--link flapping --crew 4 --met-before` the links carried 5.4 MB up and 8.1 down, which is about 1.5 and 2.4 copies.

## A crew that is short of CPU uploaded more than once

`week-end --regions 1 --scale 0.5 --table-scale 0.02 --hotspots` on three busy cores gives each tablet a sixth of its two cores, and links at their full rate. One copy is about 17 MB.
Two runs uploaded 38 and 41 MB, in 119 and 108 s. They downloaded under 1 MB, and every answer was right.

The logs show offers and races going wrong. A mate's transfer drags, so the tablet challenges it through its depot. That new round breaks off the tablet's own upload, and its next offer has its mates' rows too.
Promises then count on each other, and one that stalls has several others thrown away. Some carried pieces were late too, and the two were not measured apart.

**Wrong guess: that the challenge after 10 s was the cause.** A far nearer tablet now has 40 s, as any transfer can. Two runs then uploaded 31 and 49 MB, so it gained nothing that shows.

**The cause** was in the log of challenges. Most were for a stall, of a mate that was not silent. A frame counted as arrived only once it had had its turn to be decoded, so a node blamed its peers for its own queue. Three things changed, and were measured only together:

- A frame that waits a second for this node counts as arriving, and its transfer may drag for 30 s more.
- A far nearer tablet is not challenged for a pause within its 40 s, unless it is silent. It could hold others up that long before, by trickling.
- An empty batch no longer ends a session's doubt of a peer. A depot with only relays began each round with one, so its next relay was trimmed by the same source again. One tablet opened eleven rounds in five seconds.

`week-end --regions 1 --scale 0.3 --table-scale 0.01 --hotspots --seed 21`, one run each. Every answer was right.

| nine nodes on | challenges | MB up | MB down | slowest node, s |
| --- | --- | --- | --- | --- |
| three cores, before | 7 | 9.7 | 0.2 | 51 |
| one core, before | 38 | 15.0 | 2.7 | 170 |
| one core, after | 0 | 9.4 | 0.3 | 127 |
