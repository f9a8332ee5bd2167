# A mesh that does not drown

**Problem.** Operators will give every depot all the others as `--peer`. If each link pushes every change, each change arrives 39 times,
and the target is twice. Only the last of these options was built.

| | copies of a change | what goes wrong |
| --- | --- | --- |
| Announce heads on all links, then pull from one | 1 | An announcement is as large as a small change, and each hop costs a round trip more. |
| Follow a few peers chosen at random | 2-3 | Nothing guarantees that the chosen links connect the fleet. |
| A spanning tree, grown and pruned as duplicates arrive | 1 | Batches mix many writers, so "duplicate" is a matter of degree; repair needs timers. |
| **Rest a link if a better-ranked node is in contact with both ends** | 1 | A centre sends many times what it receives. |

The rule needs only each peer's list of neighbours, and provably keeps connected nodes connected in any topology, which a randomised test
checks. It also covers a tablet with two depots. A test of six real depots checks that each row arrives exactly once on each, and that
sync goes on when the centre is lost.

The rank is by key, not by the quality of links, so a centre may be the depot with the worst line. Ranking by measured rate is the next
thing to try.

## What forty real depots showed

Forty processes on one busy machine, each given all the others, with 1,000 one-row transactions a second for 15 s. One run each.

| | rows received / rows written: median, worst | CPU seconds: median, busiest |
| --- | --- | --- |
| Each resting link syncs every 10 s, in case the centre is stuck | 2.4, 25 | 2.4, 7.5 |
| Each *node* syncs over one resting link every 10 s | 1.0, 1.0 | 5.5, 30 |
| And resting links hear of changes only every 250 ms | 1.0, 1.06 | 2.8, 19 |

The safety net was meant to be free, and was not: 780 links made 78 syncs a second, each of which brought again the rows that were just
then on their way through the centre, and the receiver passed those on to the centre too. The first run's machine was also the most
overloaded, so its CPU figures do not compare. The mesh was a star then, and its centre took more than a core.

## Healing: offers instead of a stop

When a split heals, all 400 links across it have the same backlog, and none rests yet. A receiver used to tell all senders but one to stop.
That was all or nothing, came several chunks late, and missed a copy that was whole and only being published. At 3,040 nodes a depot
received 3.1 times the rows that were written, and the fleet took 78 s.

| option | against it |
| --- | --- |
| Mend the stop: only followed links race, and healed links rest at once (tried; 70 s, 1.9 times) | A tablet with two depots downloaded twice in a third of its runs, and backlogs that overlap in part still came twice. |
| Let only the tree carry the backlog (only reasoned about) | Fewest bytes, but a million rows would be merged at each of up to four hops before moving on. |
| Each depot sends only its own tablets' rows, to all (only reasoned about) | A batch would no longer be a whole snapshot, and would have to name every other lane as a condition. |
| **Send the manifest first, and let the receiver trim it** | A round trip for each large batch, and the manifests' bytes. |

A trimmed span is an empty span, which the rule for publishing already treated as a condition, so safety needed nothing new. Getting on did:
`sharing.rs` is all about what to do when the peer that promised the rest is slow, dead or lying.

## Star or tree

The rule stayed, and the ranking of links changed: depots fall into six branches, and a full mesh becomes a star of stars. The star was live
until `a338230`. Each row is one run, with the split's backlog made ten or twenty times sooner (`--haste`), two depots and about 150 tablets on
each 8-core machine. "Rows" and "bytes" are what the worst depot received while healing, for each row that it lacked.

| depots | mesh | code | busiest depot | a commit shows: p50, p99 | identical after | rows | bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | star | offers | 2.5 cores | 0.27, 0.63 s | 42 s | 1.58 | 26 |
| 20 | tree | and small steps without a thread | 1.4 | 0.29, 0.64 s | 42 s | 1.34 | 25 |
| 40 | star | one binary for these two | 3.4 | 0.31, 1.8 s | over 130 s; stopped | | |
| 40 | tree | | 2.6 | 1.2, 4.7 s | 58 s | 1.45 | 53 |
| 40 | tree | and the first two mends below | 2.1 | 0.34, 1.3 s | 53 s | 1.55 | 46 |
| 20 | tree | and the third | 1.0 | 0.30, 0.60 s | 34 s | 1.06 | 17 |
| 40 | tree | the same, with a real split of 600 s | 2.1 | 0.31, 0.74 s | 39 s | 2.23 | 58 |

At 40 depots the star's centre had to read and encode what the cut-off tablets brought, 800,000 rows, once for each of 39 peers. It had sent
about 20M rows when we looked, and we did not examine that run further. The tree's four hops were at first worse for a live commit, but that had
another cause, and we chose the tree.

## What only forty depots showed

- **Commits stalled every four or five seconds.** A small publication takes at most 512 rows, and 4,200 rows a second was about all that those
  could do on a busy machine. A depot that fell behind went on publishing 512 at a time until its sender's window of 48 batches was full. A queue of
  small batches now goes as one large publication. We first suspected the tree's extra hops, and then compaction.
- **Manifests outweighed rows.** Every publication was offered to some 25 peers, with up to 3,000 lanes each time. A sender now pauses in
  proportion to how much of its last offer was refused.
- **A centre stood idle for 15 s with work waiting.** Going by the code, every new round listed every staged piece, and every frame had the inbox
  judged again, both reading thousands of heads under the inbox's lock. Sound pieces are no longer listed to a depot, positions are remembered,
  and judging takes a quarter of the time at most.

## Why a depot got rows twice

The last of those runs had one depot receive more than twice what it lacked. A later one did the same (2.09 times, 38.8 s), and this time every
depot logged its large transfers. Each took the other side's 950,000 rows in one batch. That took 3 s for some and 34 s for others, so we concluded that
most had fetched from the same few senders: a receiver takes the rows from whoever offers first. A transfer that drags is challenged, and the challenger
cannot use what the loser has staged unless its own snapshot covers the loser's, which in a heal it seldom does. Nineteen depots made a challenge, and the two worst
received over twice what they lacked.

We had meant to let a challenger lean on the loser's part. Removing the need to challenge was simpler: a depot now has at most two huge batches on offer
or under way, and the next offer waits up to 8 s (`fanout/offers.rs`). In one run with a new seed there was one challenge in the whole fleet, the worst depot received 1.16
times what it lacked, and all were identical after 32.6 s. The slowest of those batches still took 19 s, on machines that each had two depots and 150 tablets.

## Threads

In the first full run the centre had 530 threads and spent 57% of its time in the kernel, since every small step of every connection woke a
blocking thread. Those steps now run in the connection's own task. QUIC has threads of its own, so that a step which waits for the disk delays
no acknowledgement. A pool of our own that wakes threads lazily was only reasoned about; it is what Tokio's scheduler already does.
