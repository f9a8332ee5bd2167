# A depot's death that doubled the time

**Problem.** `failover --week` took 110 s at full size, against 53 without trouble. A study of 0.5.0 read four causes in the logs of smaller runs. A step that the dead depot had left half sent was challenged only after 1 to 32 s.
Tablets merged up to 37% more than they were owed. The survivor read up to 1.8M positions from its store, and so needed 1.6 times the CPU.

The code showed why. The survivor's offers had been trimmed by the dead depot's transfers, so all that it sent afterwards waited behind those. Only a new round could end that, which broke off the survivor's own transfer too.
Neither half was of use then, since a relay went whole or not at all.

## Options

| option | verdict |
| --- | --- |
| Challenge sooner | Reasoned. It ends the idle time, and none of the waste. |
| A message that asks for what was trimmed after all | Reasoned. No new round, but nothing is merged until the last of it has come, which is the worst case for a weak tablet. |
| Follow one depot at a time | Reasoned. Each early relay costs a round trip for its offer, and two connections hide those from each other. |
| **Leave an offer unanswered while another depot is sending its rows** | Chosen. Nothing then waits behind a transfer that can die, and no new round is needed. It takes no new message. |

Only a transfer of over a chunk is waited for. If every small one were, the second depot would always be a round trip behind, and hide nothing.

Three things go with it:

- **The dead depot's transfer is given up** once its connection counts as lost and another depot has answered since, which is after about 3.5 s. An outage of the tablet's own link gives nothing up.
- **An offer goes on from an interrupted transfer** if it covers that one's snapshot. Each is tried once, so a mistake ends in a plain comparison and not in a loop.
- **A relay can begin anywhere** (`session/shortening.rs`). Both depots have the same frames, so the survivor skips whole ones and encodes nothing. The rule that a relay is sent again whole if the peer has under a sixteenth of it is deleted.
  A depot of 0.6.0 cannot be asked for a part of an early relay, and sends all of it.

## Result

`failover --week --tablets 50 --regions 1 --scale 0.45 --table-scale 0.01 --link-scale 0.45 --seed 8`, one run each: a crew of five and two depots on four cores. Every answer was right.

| | MB down | challenges | positions from the survivor's store | its CPU, s | slowest tablet, s | link floor, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 43.9 | 5 | 841,000 | 24.2 | 39.6 | 32.5 |
| After | 37.4 | 0 | 0 | 18.6 | 36.3 | 27.1 |

Both uploaded 9.5 MB, of which four mates' shares are 37 to 38. The three parts were not measured apart, since each needs the others. One tablet's log has the death cost it about 2 s of its link.

**A wrong guess:** that an offer whose wait is over could simply be trimmed as before, and challenge from there. That takes a round trip more, which `transfers.rs` counted against its link. It now challenges at once.

## What is left

The survivor has relays only of what the other passed on before merging it. What comes later, as steps of that depot's backlog, it must read and encode for its tablets.
To keep those as relays too, it would have to find their moves, which it now takes on the other depot's word. [two-depots.md](two-depots.md) has a later way round that.

## A check that was too strict

These changes gave seed 8 of `settled_late` a new path, on which a deleted row did not list an update. The simulation takes no row locks, so one node had two undecided strict transactions on that row, with one edit number.
The delete had seen the second, and so ended the first. The check of living rows already allowed for such pairs. That of deleted rows now does too.
At first it excused any update of such a pair. It now asks that the other has given the same column a value, and that a commit or a dismissal has ended that.

## A held batch that nobody passed on

Seed 28 of `hidden_scopes` took a new path too, and two tablets' work never reached the depot. The node between them held back an answer that had overtaken other batches, and later rounds left out what that answer had.
But an answer is never passed on, so nothing that rested on it could be. A round no longer counts on an answer that is held back. It still counts on an interrupted one, which could end the same way. That was not reproduced.

## Two seeds of `two_releases`, found last

**32050275: a wait that hid its reason.** A tablet had handed over position 5 of a scope, the surviving depot had only 4, and the other had been restored. That needs `siding.release`.
But `Replica::doubt` gave the first held batch's doubt, which was an ordinary one, so neither the status nor the simulation's operator heard of the hand-over. It now prefers such a doubt, and the seed passes.

**32050342 (SYNC-990): a strict commit took 3 s, where the check allows no time.** A restored depot had begun the author's batch of two positions and received no row of it. We suspected the trimming of the other depot's offer.
But the author had sent the rows, through its crew's pool. A mate had offered room on its link to that depot and had since lost the link, so it dropped the piece, which was sent again only once it was late.
A mate now gives such a piece back, which takes no new message. One of 0.6.0 ignores it, and waits as before. The test is `a_strict_commit_does_not_wait_for_a_carrier_that_has_lost_its_link`.
