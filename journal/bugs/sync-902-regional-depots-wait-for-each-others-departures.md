# SYNC-902: two regional depots wait for each other's departures (partly open)

**How it shows.** With no full depot in reach, the depots of A and B and of A and C both hold back all that comes from the depot of B and C. It ends when a full depot is back, and nothing is lost or torn.
Seed 600224 of `urgent_transactions_among_moves_tear_nothing` found it, but it needs no urgent transaction.

**Cause.** A merge on the third depot has dragged two rows that once lived in A, one to B and one to C. Only a client's move gets a route, so each drag counts as a new exit from A. A transaction that writes both rows
names both exits in both scopes. Each of the other depots then waits for A to hear of the exit that it cannot see, which the other would record if it applied the batch.

**A wrong guess.** That is the cause in our first test, but not in the seed. There the third depot's own moves have beaten another node's moves of the same rows to A. When it merges word of those, the rows come to have lived in A,
by exits that only it knows. These are real, since the nodes of A may still show the rows there. We found that only when the first option below had mended the test and not the seed.

| option | verdict |
| --- | --- |
| A route for the children that a merge drags, if it brings no arrival without a record | Tried, in commit `c8b50d0e`. It passes the first test. We took it out, since it changes what decides on tears and leaves the stall. |
| A regional depot applies the batch and is in doubt, as it is for an arrival | Reasoned. A crossing names no tables, so all queries of A would fail, also whenever the other depot is merely down. |
| **A step that ends between the merge and the transaction** | Chosen. Both depots can apply it, and so record the departures. A step is a whole snapshot, so this cannot tear anything. |

**Fix.** A node makes a cut whenever it records such an exit (`Moves::has_untold_exit`), and a backlog between regional depots stops there (`Backlog::stop_at_untold_exits`).

**What is left.** There is not always such a step.

- A later batch may be staged on the peer's disk, and no step may end before that. Seeds 600224 and 3765042 of the urgent runs still fail so, and 3135107 no longer does.
  Both pass if the sender ignores what is staged whenever a backlog has a stop. We tried that and left it out, since every new round would then send and stage a held backlog again.
- No cut is made beside a large change or without room for it, and none is sent to a peer that needs a live set.
- A depot makes none for a tablet's exits. We expected that to stall, but our one test of it passed, and we did not find out why.

[Passing held work on](../ending-waits.md) does not help. The two depots share only A, and the batches that they hold are of B and of C.

**Tests.** Those that begin `a_ring_of_regional_depots_takes`. The one with no room for cuts is expected to fail.
