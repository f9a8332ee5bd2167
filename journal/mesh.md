# A mesh that does not drown

**Problem.** Operators will give every depot all the others as `--peer`. If each link pushes every change, each change arrives 39 times,
and the target is twice. Only the last of these options was built.

| | copies of a change | what goes wrong |
| --- | --- | --- |
| Announce heads on all links, then pull from one | 1 | An announcement is as large as a small change, and each hop costs a round trip more. |
| Follow a few peers chosen at random | 2-3 | Nothing guarantees that the chosen links connect the fleet. |
| A spanning tree, grown and pruned as duplicates arrive | 1 | Batches mix many writers, so "duplicate" is a matter of degree; repair needs timers. |
| **Rest a link if a better-ranked node is in contact with both ends** | 1 | The centre sends 39 times what it receives. |

The rule needs only each peer's list of neighbours, and provably keeps connected nodes connected in any topology, which a randomised test
checks. It also covers a tablet with two depots. A test of six real depots checks that each row arrives exactly once on each, and that
sync goes on when the centre is lost.

The rank is by key, not by the quality of links, so the centre may be the depot with the worst line. Ranking by measured rate is the next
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
overloaded, so its CPU figures do not compare. The centre takes more than a core at this rate, and is what would give way first.
