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

## From link-up, and the photograph

Each row is six runs of `windows --scale 0.05 --table-scale 0.002` with seeds 31 to 36, and adds one change to the row above. They ran at once on three busy cores. Times are seconds of signal.

| | from link-up, a mate shows it so much later than the depot | the photograph (mean) |
| --- | --- | --- |
| Parcels go with a connection's first message, and QUIC is given little at a time | 0.3, 0.3, 0.4, 0.5, 1.5, 2.3 | 8.3 to 9.1 (8.57) |
| Other attachments wait while an urgent one is being asked for | 0.7, 1.4, 1.7, 1.7, 2.2, 6.3 | 7.9 to 8.4 (8.14) |
| The first window shrinks before it leaves | 0.3, 0.4, 0.6, 0.6, 0.6, 0.7 | 7.9 to 8.5 (8.14) |

The 6.3 s includes a restart, during which the lab does not look. By the logs it was 2.9 s.

**Wrong guess: that the small first window was in force.** The controller took it up at its next acknowledgement. But it is asked for after the handshake, and a depot whose comparison ends at once had sent all 70 kB by then.

**What is left from link-up.** With no packet lost, the wait for the next probe is 0 to 0.77 s, the probe takes 0.4, the handshake 0.5 and the first message 0.25. That is 1.2 to 2.0 s up, and 0.25 more down.
In the 18 runs above, 14 took 1.3 to 2.0 s up. The other four took 2.5 to 3.9 s. Where we read the logs, all of the excess lay before the greeting, as it does when QUIC waits three round trips for a lost packet of the handshake.

| option, only reasoned about | against it |
| --- | --- |
| Probe every 0.5 s | An offline tablet already uses 8.2 of its 10 MB a day, and 1.7 of its 2 wake-ups a second. Where the system reports a new link, the probe goes at once. |
| Send each packet of a handshake twice | About 3 kB and 0.1 s for every connection, to save a second in one of five. |

An outage of under ten minutes keeps its connection, and needs no handshake.

**What is left of the photograph.** By the sender's log its slices leave at 29.6 kB a second, which is 95% of the link. That makes 6.75 s for 200 kB. The offer and the first read take 0.7 s, the last packet 0.2 s, and a loss near the end about 0.5 s.
So from the commit it gets 75 to 81% of the link, and 85% would be 7.53 s. That would take pushing it unasked, and breaking off the slice that is crossing. By these figures a photograph of 400 kB gets 85%.

**Behind a backlog.** In three runs with `--scale 0.15 --moves` on cores with little else to do, the slowest took 0.5 to 0.8 s over one hop and 1.3 to 2.0 s over two. In seven larger runs on overloaded cores it took up to 3.6 and 5.8 s.
Two of those were caught by the start of an outage. The others are not explained. **Wrong guess: that packing is slow behind a week.** Ten urgent commits behind 300,000 rows took a tablet 1.2 s of CPU in all, its upload included.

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
