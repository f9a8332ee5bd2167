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

The rank is by key, not by the quality of links, so the centre may be the depot with the worst line. Resting links still sync about every
ten seconds, which bounds the harm. Ranking by measured rate is the next thing to try.
