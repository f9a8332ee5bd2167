# What grows with a fleet

**Problem.** Sync should cost what has changed. Several costs followed the number of members, of a tablet's scopes, of past reassignments or of tables instead.
All figures are single runs on a busy machine. Only the chosen options were built, unless it says otherwise.

## Reading every member

"No roster is cached" ([membership.md](membership.md)) held for one node's rights. But six chores read every member after any change: the census, the slots, revocations, namesakes, who stands, and the list of depots.
Two had pauses of their own to hide that. One `Directory` now reads all once, and then only the rows beyond the heads that it has seen. Keeping an old snapshot to compare with would have been
simpler, but pins deleted data. A repair moves no head, so it makes the directory read all again. A counter of repairs first told it so, but rose only after the repair was announced,
so the review that this woke could miss a revocation. The snapshot's own `last_backfill` has no such gap.

`siding-lab members`, with 30,402 members. The later binary was an incremental build, which is somewhat slower.

| | before | after |
| --- | --- | --- |
| An invite: CPU of the head office, and of a regional depot | 0.76, 0.50 s | 0.16, 0.01 s |
| Another's join: the head office's CPU | 0.70 s | 0.07 s |
| A reassignment: the head office's, and a regional depot's | 1.79, 0.71 s | 0.71, 0.15 s |
| A reconnection: bytes | 7.8 kB | 7.8 kB |
| A tablet's start: CPU | 0.73 s | 0.90 s |
| A join: bytes, and the tablet's CPU | 27.9 MB, 10.1 s | 21.9 MB, 10.7 s |

The join's bytes fell only because a chunk now names each signer once.

## Lists of scopes

| option | |
| --- | --- |
| Code the gaps between ids | They are hashes, so 5,000 still take 33 kB, and a round named them nine times. |
| Name a list once on each connection | A restart still pays for it. |
| **A digest of a list that the peer can work out, and the difference** | Both read the same membership. A wrong guess costs a round trip and one list. |

A batch's manifest is stored, so it must not rest on a connection's memory. On the way it says "all that you asked for but these", and the receiver spells that out before it stages anything.

## Past reassignments

Old writes rest on the scopes that a node has ever had, not on each change. So a change replaces its signer's last, and each scope that is new to the node has a statement that stays.

- The first form had one column for each signer. A restored depot would then have replaced a demotion that it had forgotten with a change of a lower number, and so revived the promotion before it. Now there is one for each run.
- The second let the tablet overwrite its own word that it had handed over. A thief could have taken that back, and so regained scopes whose rights had lapsed.
- The third had a depot copy that word. It took 365 reassignments from 157 kB only to 51, because a tablet has new writers after each hand-over, and each word left a head. Now the word is a notice, and only the depot writes.

## Tables

A table of five columns is about 120 cells, and their signatures are nearly all of its 8 kB. One signature for a row would not survive a change of one of its cells.
One over a Merkle tree of a transaction's cells would: each cell stores its path, and a chunk leaves out the hashes that its own cells give. That should come under 1 kB, and halve a member too.
It changes the stored form of a seal, and was not built.

## What would break first at 30,000 tablets

1. **A join.** Every tablet holds every member, and each join costs every other tablet 2.3 kB. Enrolling the whole fleet sends each tablet at least the whole list.
   The target of 1 MB needs tablets' records out of the global scope, in their own scopes and one that all depots hold. A tablet could then not check who wrote an unscoped row, or see a namesake or a revoked mate of another crew. That is a change of the trust model, and was not begun.
2. **Heads in the global scope** (reasoned from the 140 bytes that one took above). Each run of a tablet that writes an unscoped table leaves one on every node for good: 4 MB a day if all 30,000 do so daily.
3. **The full mesh** (reasoned from [monday.md](monday.md)). At 400 depots each has 399 connections, and each is first told 399 contacts.
4. **Whatever still reads every member:** a start, `create_invite`, and `set_scopes` on the node that runs it, at 0.1 to 0.9 s each.

Serial values did not break: beyond the 4,096 slots a depot and two tablets each borrowed and took 1,000 distinct values. But by the code a depot without a slot has no bank, so its tablets' loans wait for the head office.

## What a depot among forty spends

A depot of the wide Monday took 19 s of CPU in a minute after the morning, and we took that for the price of the mesh. That was wrong: its tablets go on committing.
We ran a head office and 40 regional depots with two copies of 400 regions, and gave one depot its 75 tablets. They had plain loopback and three cores of an overloaded machine.

| CPU | the depot with tablets | each of the others |
| --- | --- | --- |
| A minute with no commit | 0.8 s | 0.2 s |
| A minute in which the first merges 50 commits a second | 13 s | 0.9 s |
| One row of an unscoped table | 75 ms | 28 ms |
| One invite; one change of `set_copies` that moves no scope | 79; 79 ms | 32; 33 ms |

So a commit costs 4 ms with its passing on, and the 39 other connections cost under a tenth of the whole. A change of the membership costs what any change in the global scope does, 0.7 ms for each connection.
When 40 depots each make one, that comes to 50 s of CPU if none are gathered. It would explain their stall on three cores, and is about a second on cores of their own. So the mesh stays full.

The profile was flat but for three things. Their shares are from before and after. They were timed only together.

| change | what it touches | share |
| --- | --- | --- |
| Sets of scopes are shared, and a union or an intersection that equals one side is that side. | Checking a session's permissions, which is done as often as before | 12%, then 7% |
| Each of a connection's 15 loops has its own waker. | Polling lanes for frames | 5.3%, then 2.8% |
| A round or an audit seeks only the scopes that the two share. | Listing scopes, on a head office that catches up | 8%, then under 1.4% |

To keep the permissions until something changes was only reasoned about. They have a dozen inputs, the clock among them, and one that was missed would delay a revocation.

| that depot's CPU, in alternate runs | before | after |
| --- | --- | --- |
| The busy minute | 14.2, 16.0, 14.9 s | 12.8, 14.3, 13.3 s |
| An invite | 73, 93, 89 ms | 59, 80, 55 ms |

The other nodes kept the old binary, and their CPU varied by up to 40% between those runs. So a tenth is likely, and not proven.

## The head office

The same 40 depots wrote 2M rows in ten plain tables while the head office was down. It then caught up from one saved folder, in alternate runs, sharing the three cores with them.

| | before | after those three changes |
| --- | --- | --- |
| Seconds | 13.9, 18.5, 14.7 | 10.1, 12.0, 11.5 |
| Its CPU, s | 17.5, 32.4, 23.7 | 14.2, 19.6, 16.7 |
| Rows received, for each that it lacked | 1.6, 2.0, 1.8 | 1.1, 1.1, 1.1; and 1.4 while profiled |

We did not trace why fewer rows came twice. Three cores cannot show how it scales. By the profile and the code, these would hold 32 cores back:

- A node uses at most 16 threads for a merge, and 8 for compaction. `replay --threads` measures what more would gain.
- Choosing what to merge takes one thread, and 4 to 9% of the CPU. It mostly runs beside the merges, but 0.1 to 0.5 s passed between two of them. At the target, a whole portion has a second.
- Batches that overlap are read by one thread before their merge (`separate` in `store/src/write/room.rs`). That was 4.7% with 1.5 copies, and did not show afterwards.
