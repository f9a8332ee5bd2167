# An independent check of 0.7.0's changes to sync

It covers [failover](failover.md), [hotspots](hotspots.md), [the hand-over](handing-over.md), [steps that pass over replaced values](steps.md) and a full tablet's eviction (PEER-1).
Its author wrote none of them. All ran on real nodes of about c0b15b05, several fleets at once on four cores. **No bug was found.**

## What the manual promises

- A confirmed commit survives, and a peer's transaction is shown whole or not at all, also between steps and when it is urgent.
- Sync resumes by itself, at another depot if need be, and with 0.6.0. A restored depot is sent the work again.
- A tablet deletes a lost scope only once a depot has all that it wrote there.
- A full tablet gives up its copies of attachments, but keeps those that it wrote until they are safe.

## A crew returns

In `sync_returning_crews`, three tablets come back to two depots over links of 0.4 Mbit/s, with 114,000 rows. These include one transaction of 40,000, forms that were overwritten 20 times, and attachments.
One depot is killed or restored once a random share of the bytes has crossed. Each tablet commits about once a second, and half of that is urgent. A reader on each node checks every snapshot against the record of commits.

| Crossed with | Seeds | Of those, with a hotspot |
| --- | --- | --- |
| Nothing else | 2, 7 | |
| Moves between scopes | 3, 8 | 3, 8 |
| A depot and a tablet of 0.6.0, and moves in 6 and 15 | 5, 6, 15 | 6 |
| A period that is due to age | 1, 4 | 4 |
| Moves, a killed tablet, and one that loses a scope | 9 to 12 | 10, 12 |

All 13 passed, with 3,624 commits and 1,562 snapshots. Eight restored the depot and five killed it. The tablets and the other depot had the backlog 20 to 52 s after the fault.
Two earlier runs passed too, but showed little: their fault came at a fixed time, when nearly all had crossed.

## The rest

| Run | Result |
| --- | --- |
| `sync_interrupted_hand_overs`: the tablet is killed with a bookmark on disk, and the depot, of either release, is restored to before its work. Or the bookmark is torn. | Each of the three passed twice. A first try failed in its set-up, which looked for the bookmark in the wrong folder. |
| `store_evicting_authors`: a full tablet is killed and evicts, and its only depot is then restored. | Passed twice. |
| `siding-lab faults --nodes 9 --seconds 60`, with `--seed 7107`, and with `--seed 7108 --mixed` | No violation. |
| The same with `--seed 7110 --faults crew-returns,kill,power-cut,restore,rescope,slow-links,unsent-photos,rows-leave,full-with-backlog` | No violation. |

## What this does not show

- Nothing counts which paths were taken, so it is not known how many runs shortened a relay or passed a step over. No check was tried against a program with a planted bug.
- The crews have no regional depot, no conflicting writes and no power cut. Their moves are all made on the depot that survives, which avoids BUFFER-5.
- The period had left the tablets by the end of both runs with ageing, but need not have done so during the return.
- The hand-overs are cut at their first bookmark, and not at a later one.
