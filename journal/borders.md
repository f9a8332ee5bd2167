# Whole transactions across moves

**Problem.** A node ignored a head's dependency in a scope that it lacked, although it might show a row that had come from there ([SYNC-19](bugs/sync-19-writer-that-knows-of-no-move.md),
[SYNC-60](bugs/sync-60-tablet-loses-sight-of-its-own-update.md)). The simulation had counted only writes that were made in a node's own scopes. Once it counted every visible row, and the node's own commits,
it failed in 499 runs. That was 26 of the 78 seeds of the plainest kind, in half of which no row moves, and 70 of 78 of the kind that moves most. We had called this rare.

| option | verdict |
| --- | --- |
| Fellow copies, and asking whether a sender had seen to them | What we had. It needed a dozen fixes, since the answer depended on the batch's path, and it missed every write whose forwarder was not in reach. |
| One sender must have all that the receiver has | Modelled in Python. It stuck in 649 of 1,000 calm runs with regional depots, since none has all of another's scopes. |
| A vector in each moved row, and a note of moves beside each dependency | Modelled: none of 7,000 runs tore or stuck. But a batch could be judged only by reading its rows, and each row would carry every lane of its old scope. |
| Every move is announced in the global scope | Reasoned. Scopes that have ever exchanged a row stay connected for good, so a move anywhere needs the head office. |
| A fingerprint of the cells that moved rows have left behind | Reasoned. It is smaller than a vector, but misses late children, and is one more derived sum. |
| **The model's rule for each pair of scopes, in heads** | Chosen (`store/src/borders.rs`). |

Records are heads of lanes without items, so relays, staging files, passing on, backups and salvage carry them with no code of their own. Ordinary heads stay small, since a record is sent only when it changes.
The price of going by scopes is that a regional depot's statements wait for a whole table, and not for some rows.

**What keeps it small.** A clearance lists only the lanes that are named, and the 96 written last. A depot clears what scope B names only for the scopes that some member holds with B. Without that, handing a job
from a pool to one of 3,000 crews would write in all 3,000 scopes. A move writes up to three records for each scope that its rows have lived in, however many rows there are. A fleet without moves has no records,
but for one when a node gives up a scope that it wrote in, and one for a transaction that gives a row another parent.

A merge of 300 scopes now names all of its sources in each head, which took its sync from under 0.6 MB to 1.54 MB. Compressing a frame's heads brought it under 0.6 MB again.

## Wrong guesses, which the simulation found

- **Blame the transfer that brings the doubt.** A depot's batch had left out what a mate's had brought, and the mate's was blamed, so both waited for good. Each peer is now favoured in turn, with all that it covers.
- **Only a complete transfer needs to know why it waits.** The blamed one was interrupted, so nothing was named or passed on, and a tablet behind a mate never reached the depot.
- **A depot asks for a held batch by itself.** It does for half a transaction. It cannot know of an arrival.
- **Giving a scope up only removes doubts.** A crossing into that scope starts to count.
- **A delete's copy may drop the head's need of the original's scope.** An earlier transaction had needed it too.
- **To name more crossings than needed is safe.** A named crossing also says that its move was seen ([SYNC-320](bugs/sync-320-early-transactions-name-a-move-that-stays-behind.md)).
- **A writer that knows a row to have left writes it no more.** The row may come back ([SYNC-800](bugs/sync-800-a-row-that-came-back-was-still-said-to-have-left.md)).

Publishing used to be safe in any order. Now a client's move can make a judged merge unsafe. To leave the tablet in doubt would make a table unreadable for as long as it is offline, so the merge is called off.

## Older bugs that the new runs found

- Staged batches outlived a damaged database, and were applied to the empty one that replaced it, without what they had left out.
- A strict writer that had yet to salvage told its peers that its last commits had not happened.
- An early transaction went without its write to a row that had moved and been collected in one scope.
- A late move revived a collected row for a while, if the old scope was gained, or its live set came, in the same step or later.

## What waits

With links that are mostly down and a move in every few transactions, the simulation's tablets hold some batch back for 15 to 35% of the time, and the ring's regional depots are in doubt for about 30%.
That says little about a real fleet.

For connected nodes, `scripts/cases --case sync_moves_load` measures the waits. Six tablets on links of 60 ms write across scopes twice a second each, and move a row a second between them, for a minute.
At a full depot, none held a batch back. At three regional depots they did so for 1% of the time, for 25 ms at the median and 0.16 s at most, and no query on a depot took over 50 ms. Those are single runs, sampled every 20 ms.

**Not built.** Late edits do not follow a chain of moves hop by hop. So a row that went from A to B to C needs a node with A and C if a write in A was concurrent with it, and the model says that such rings stick without the head office.
A dependency on another writer's lane has no awareness either, so a new move out of A needs a clearance for each other destination of A that its readers hold. Placement can give each such pair a depot. Records are never retired.
