# Urgent transactions

**Problem.** A broken rail that was recorded behind a week's work needed 169 s of signal at 250 kbit/s. Steps do not help, since they go oldest first.

## What was chosen

| option | against it |
| --- | --- |
| A scope or a lane of its own for urgent rows (reasoned) | An urgent transaction writes ordinary rows too, and has parents among them. |
| [Overtaking](overtaking.md) as it was | It needed the present cells of a transaction's rows, and all that it overwrote. In a model of a crew's week the median urgent transaction dragged 44,600 others along. It also took a request, and crossed one hop. |
| Kept cells, with overwrites as dependencies | 17,000 in the same model. |
| **Kept cells, and only what it read, locked or refers to** | Chosen. The median one goes alone. The price is a narrower promise about what it comes with. |

So that this is no second mechanism, one search (`store/src/write/outbox.rs`) and one way of reissuing (`sync/src/replica/reissue.rs`) serve both. They differ in what becomes of a dependency that does not go along.
Overtaking knows what its one peer lacks, and leaves the transaction out. An urgent one goes with a list of conditions, which each node checks for itself. Overtaking is in no hurry, so it still counts overwrites and keeps the wider promise.

- **A parcel waits outside the inbox.** Inside, it would be a held batch: later ones would queue behind it, operators would be warned, and `siding.release` would apply to it. Outside, dropping it is always safe.
- **It is packed when there is a peer, not at the commit.** An offline commit then costs one bit, and the packer knows what is still undelivered.
- **Eight writers take turns.** A writer for each parcel would leave a head for each, for good. With one, a parcel that waits would hold up all later ones.
- **A budget**, of 200 kB and 4% of a poor link, is the whole defence against a tablet that marks everything urgent. What it does not cover needs no further handling, since it is in the backlog anyway.
- **Marks go with the rows.** An urgent write ends only the value that it saw. If its author had replaced a mate's value earlier, in the backlog, the mate's would be listed as lost to the urgent one until that arrived.
- **A rule is no part of what a row rests on.** Otherwise the first urgent transaction after `set_priority` would wait on each mate for the backlog that has the rule.

## The first window

The nodes took about 10 ms for a parcel, and an established link 0.3 to 0.7 s. But in the first seconds of a connection it took up to 3.6 s. The first window is 70 kB, and `windows` holds 25 kB with its queue. The rest was lost, and QUIC sends
what it has lost before anything new. A node that has urgent transactions now starts with 18 kB where the round trip is 300 ms or more. By reasoning, that costs a fast and long path about two round trips.

`siding-lab windows --scale 0.1 --table-scale 0.01`, one run each on three cores of a busy machine, in seconds of signal:

| | target | first window of 70 kB | of 18 kB | committed offline, from link-up |
| --- | --- | --- | --- | --- |
| tablet to depot, slowest | 2 | 2.5 | 0.6 | 2.4 |
| depot to tablet, slowest | 2 | 2.6 | 0.7 | 2.2 |
| tablet to mate, slowest | 4 | 8.6 | 1.4 | 5.1 |

The last column includes finding the depot, the handshake and the comparison of heads, which a parcel waits for.

An urgent photograph of 200 kB was the next to arrive, but after 13 s, where the link needs 6.4. The reads that were under way had been handed to QUIC, and cannot be taken back: that is four round trips of a read, or about 4 s here.

Commit `eeb13e61` set aside a change that sends parcels with a connection's first message, and gives QUIC little at a time. In one run it took the three times from link-up to 1.6, 1.8 and 4.5 s,
and the photograph to 8.5 s. Six more runs spread from 1.6 to 2.4 s for one hop, and from 2.1 to 4.7 s for two.

## Moves

A move goes with the backlog, since its copies are safe to show only with the clearances of a whole snapshot. We built a way round that, and took it out again. Commit `9eb10fe4` has it.

| option | verdict |
| --- | --- |
| Send the copies, with a clearance made for the parcel | Reasoned. It would also reach a crew that has only the new scope. But arrivals and clearances count for a writer's whole lane, so each parcel would leave four heads for good. Its copies would also need their originals' first dots, which are in the backlog. |
| Send only what the client wrote, to nodes with all of its scopes | Tried. The receiver forwards, drags and clears as for any move that it meets first, so its own batches need no new rule. |

It passed 704 seeds once three tears were mended:

- The receiver must count the move as its own, for the rule against [fetches](bugs/sync-312-an-open-move-pulls-a-row-back.md). A large merge gives its placer the heads only at the end, so only the move's dot can tell.
- A large commit gives its footprint as late, so its copies went unnoticed and were sent.
- The receiver's drag of a child is not as good as the author's. It may have the child deleted, and then a later edit in the new scope counts for nothing.

Then 15,507 seeds showed 11 deadlocks in rings of regional depots, and some tablets in doubt. A crossing says that all earlier moves of its lane were seen. So one that named a move in the same parcel was rewritten to the
reissuer's dot, which no depot of a ring ever recorded. Another attempt should start there, and with [SYNC-902](bugs/sync-902-regional-depots-wait-for-each-others-departures.md), which looks alike and may have been some of the 11.

## Not built

- **Reads outside the row.** Tracking what a subquery or a trigger read would make every scan pay.

## The simulation

`simulation/urgent.rs` runs 13 of the other kinds of run with a tenth, three tenths or all of their transactions urgent, and with a schema that changes. Parcels often cross several hops while no batch moves.
Fresh seeds found [SYNC-600](bugs/sync-600-an-urgent-value-outlives-its-collected-row.md). Seed 231691 found a deadlock: urgent attachments, which wait for rows, had filled the window of the urgent values that those rows waited for. It has not been shown to catch a broken rule of parcels. `sync/tests/sync/urgent.rs` has directed tests of what one waits for.
