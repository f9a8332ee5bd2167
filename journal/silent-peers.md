# A silent peer delays nobody

**Problem.** A batch leaves out what another peer is already sending, and then waits for that *source*. If the source stopped, one waiting session challenged it, and that
shielded it from all others for 10 s, then 20, then 40. The shield was made for 39 depots that wait for the same rows, where one challenger is enough. But seven crews wait
for seven different scopes, and each challenger brings only its own. A silent connection is kept for ten minutes, so they got in after 2, 11, 31, 72, 152, 312 and 597 s
([STRESS-2](bugs/stress-2-a-dead-depot-held-its-crews.md)).

## Options

| | |
| --- | --- |
| End a transfer when its link falls silent. | Only reasoned. A radio is silent for a second all the time, and the transfer goes on for free when it is back. It also leaves the peer that answers probes and sends nothing, and the one that crawls. |
| Shield by scope, or by the lane that the challenger mostly waits for. | Only reasoned. A crew's tablets share their scope and often their largest lane, and each has a little more of its own. They would queue as before. |
| Drop the shield. | Only reasoned. If the source is alive and wins, the 38 other depots still doubt it, and race it one after another. Each race halves its speed. |
| **A transfer earns its shield by winning a race, and none covers a stall.** | Built. Every waiting session challenges when it is due. Those with the same rows are trimmed by the first of them, so each row still comes once. One lost race ends the doubts of all. |

Three smaller waits of the same kind went with it:

- A challenger on a poor link gave a depot 10 s, since two poor links are usually one radio. That is true of a tablet with two depots, and false of a tablet that calls a depot. It now holds only if both senders are depots.
- A tablet's offer is not trimmed by a depot's transfer that has stalled already. Another depot's still is, on purpose: its challenge opens a round that lists what has arrived, which may be most of a first copy.
- A huge batch to a silent depot kept one of the two offer slots for ten minutes, so two of those made each later offer wait 8 s.

## Results

One run each on real nodes, on three shared cores of a machine whose load was twice its cores.

| | 44c84449 | now |
| --- | --- | --- |
| Seven crews after their depot died in mid-transfer | 2, 12, 32, 72 s, and three not in 75 s | all in 2 s |
| The same over 2 Mbit/s with 600 ms and 1% loss, calling at once | not run | 7 to 11 s |
| The same if it died between batches | all in 2 s | all in 2 s |
| Two depots agree after one of 16 tablets lost its link in mid-upload | 73 s; 18 of 19 strict writes refused | 3 s; none refused |

`sync/tests/sync/silence.rs` has these on virtual time, and random meetings in which all who are still heard must be in sync 4 s after the last silence.

**What it costs.** When a live source pauses or drags, every session that waits for it now opens two rounds, where one session did. That is at most once in 10 to 40 s for a drag. It was not measured on a mesh of 40 depots.

## Naming the waits

Nothing had said what those crews waited for. `session/waits.rs` derives a `Wait` from the state of the oldest batch, by a match with no catch-all, so a new blocker cannot go unnamed.
It is shown in `last_error`, where holds and quotas already were. A column of its own would have been missed by every query and page that looks there.
