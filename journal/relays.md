# Passing a crew's work on as it came

## Before the merge

**Problem.** In `shift-end` the slowest tablet finished 10 s after its depot, and in `week-end` 29 s after. A tablet could be sent only what
the depot had published, so its link and its cores were idle at first, and it still had a last portion to fetch and merge when the depot was
done. The depot, whose cores were the limit, also read and encoded again every row that it had just decoded.

| option | what is left of the tail | the depot encodes |
| --- | --- | --- |
| Smaller portions, with the scopes taking turns (built earlier) | the last portion's transfer and merge | each row at least once |
| Keep the chunks that arrive, and send those once they are published (only reasoned about) | the same | nothing |
| Send them early, but have the mate wait for the depot's word (only reasoned about) | the last portion's merge, which is most of it | nothing |
| **Send them early, and let the mate publish them** | nothing | nothing |

One run each of `shift-end` with 75 tablets on `poor` and tables a tenth of the size, on eleven 8-core machines, with one binary and a
switch. The run without relays was stopped before its answers were checked.

| | depot has all | slowest tablet | depot CPU | bytes down |
| --- | --- | --- | --- | --- |
| without relays | 19.4 s | 29.9 s | 193 s | 310 MB |
| with | 17.7 s | 15.3 s | 114 s | 352 MB |

### Why it needed so little

The mate ends in a state that it could have reached by syncing with the depot and then with the other tablet, which was already allowed
and simulated. The one trap was the way back. A mate that took the depot to *have* those rows would leave them out of its own next batch,
and the depot could then show that batch torn. We meant to add a new kind of condition for that, and then saw that an offer which is
trimmed to nothing is exactly such a condition ([mesh.md](mesh.md)).

### What it costs

- **More bytes**, 14% in that run. A tablet cuts its batch into small chunks so that a break loses little, and cells that a mate has
  overwritten travel too. The chunks have since grown to a full quarter of the batch.
- **A mate's later commits wait** at the depot until the rows that were relayed to it are published there. So only tablets that brought a
  large batch themselves are relayed to.
- **The mate checks invented moves without the depot's knowledge of other scopes**, as it does when tablets sync directly. So only a
  tablet's own ordinary rows are relayed.

## The cliff, and relays after the merge

**Problem.** At full size `week-end --stall` took 278 and 293 s where it had taken 62, and the depot spent 92 to 99 µs on a row. One machine of tablets was slow.

It shows on one machine with two full crews: `week-end --regions 2 --scale 0.34 --table-scale 0.04 --stall --stragglers`, which is 16 tablets and 1.6M changed rows.
In the latter part of such a run, 61% of the depot's CPU was in the threads that encode, with RocksDB's look-ups and the chunk encoder on top. The profile at full size had the same shape.

A relay could be begun only while its transfer was in the inbox. A mate that missed one missed all later ones of that tablet, and was sent merged rows, each a look-up in many
uncompacted files. That slowed the depot's other sessions, so more mates missed theirs.

| option | |
| --- | --- |
| Put the chunks that arrive into the chunk cache (only reasoned about) | It ends the encoding, and is the least code. But a depot in a rush has one cut for a whole crew's week, so a late tablet could merge nothing until all had arrived. |
| Keep each relay with its snapshot, and replay the early ones in order (only reasoned about) | A thousand snapshots for as long as a mate may be late, and a first batch that is no longer all that was compared. |
| Force a cut before each merge of relays (only reasoned about) | It would save the one small step that is still encoded for a late mate, at the price of a write on the path of every merge. |
| **Keep the file, and send it as a step of an ordinary backlog** | Chosen. A relay needs only a *sequence* to rest on, which a cut or the peer's last batch satisfies, so it holds no snapshot. |

The sequence is that of the moment when the tablet's backlog was *promised*. The moment when a step became whole would be as safe, but the first cut after that is usually the step's own merge.
What the tablet had at its comparison would be tighter still, and is wrong: it can apply the depot's first batch before it makes its own.

Single runs on a machine with a load of 80 to 140 on 32 cores, so the times say little. A busier machine also makes the run longer, and `--stall` costs 3 ms of SQL for each 20 ms of it. Every answer was right.

| the command above | depot's CPU | of which `--stall`'s SQL | a late tablet, from its link-up (floor) | bytes down |
| --- | --- | --- | --- | --- |
| Before steps | 101 s | | 31 s (17.5) | 192 MB |
| With steps of 32,768 rows | 85 s | | 36 s (21.4) | 218 MB |
| And relays after the merge, on the busiest machine | 114 s | 15 s | 55 s (21.2) | 219 MB |
| And one large step, live commits encoded once, and a narrow window behind large batches | 75 s | 12 s | 31 s (20.0) | 201 MB |
| Relays and one large step, without `--stragglers` | 50 s | | | 186 MB |

**Wrong guess: that relays were all of it.** With them the encoder was still busy, and we looked for relays that were missed. The log of the run without stragglers showed hardly any. The rows that were left were `--stall`'s own,
encoded a few at a time for each tablet, through the same uncompacted files. From the third row to the fourth, the encoder's main function fell from 1.4 s to 0.17 s.
The tests in `late_mates.rs` count the rows instead: a depot encodes under 2% of a week for a mate that comes a day later.

### What went with it

**Relaying while a batch arrives** is deleted, with its three states, its time limits and its new rounds. A tablet now sends an eighth of its backlog first, and seven mates' eighths fill a downlink for as long as the rest takes to
arrive. That is reasoned, and was not timed on a quiet machine. A crew of two, or one huge transaction, has its downlinks idle for one upload, and still ends long before a crew of eight.

The chunk cache stays, for first copies and for rows that a depot has written or has from another depot.

Offers back stay too. To name the relayed rows as conditions without an offer would save a round trip that nobody waits for, and would need a new way to notice that the depot has lost them. They are fewer, since
any large batch that is not applied now narrows the window to six.

### What it costs

- Disk: 15 bytes a row, or 340 MB for a full `week-end`, for 14 days.
- A late mate is sent cells that other mates have since overwritten, as the crowd always was.
- A depot's restart loses its relays, since sequences start anew.
- A mate that reconnects in the middle of a large relay, with over a sixteenth of it, gets the rest from the store. Skipping its whole frames would need their cursors rewritten.
- A backlog that came in one piece to an idle depot has no cut between its footing and its own merge. A late mate gets it from the store, through the chunk cache.
- A second depot has relays only of what the first [passed on before its merge](roaming.md#a-second-copy-before-the-merge). It encodes the rest for its own tablets.

### Seventy-five tablets

Reading the code for that size showed a second cliff. Each session asked, at every turn and under the inbox's lock, whether any source of any of its batches waited for large values, and each answer went through all
transfers. A rush has a thousand. Those with large values now have an index. That was not measured by itself.

`yard --scale 0.05 --table-scale 0.005 --latecomer` has all 75 on one link of 100 Mbit/s, with 1.1M changed rows. All nodes shared seven busy cores, which set the times. Every answer was right.

| | depot's CPU | slowest tablet (floor) | overflow | a latecomer's row: p50, slowest |
| --- | --- | --- | --- | --- |
| With relays after the merge | 58 s | 102 s (11.7) | 7% | 2.0, 6.7 s |
| With that index, and other changes to steps, chunks and merges, on a quieter machine | 23, 23 s | 33, 34 s (8.1) | 15, 13% | 1.2, 2.4 s; 1.1, 5.9 s |

In the last run each tablet's backlog came as one batch, and all 75 became relays. The steps that were read from the store had 192,000 rows, of which 174,000 went to one tablet, probably the latecomer, which keeps reconnecting.
Nothing was done for `yard` itself, and its targets are not shown.

### Do they earn their place beside steps?

Steps already let a depot pass on the first of a week before it has the last, and the chunk cache encodes a row once for mates that are level. So we turned relays off, by having `may_be_relayed` refuse every batch.

`week-end --regions 1 --scale 0.3 --table-scale 0.01 --link-scale 0.3 --seed 21` ran three times each way, in turn, with one binary. All nine nodes shared three busy cores with other runs, and the link floor is 44 to 46 s. Every answer was right.

| | the depot's CPU, s | its memory, MB | slowest tablet, s | the depot shows all, s | MB down |
| --- | --- | --- | --- | --- | --- |
| Steps alone | 39.2, 27.1, 33.6 | 865, 868, 853 | 66.6, 58.9, 64.0 | 18, 14, 20 | 66.5, 65.4, 66.4 |
| With relays | 15.6, 14.5, 17.8 | 670, 743, 674 | 59.6, 52.7, 59.6 | 48, 19, 32 | 68.2, 65.4, 68.9 |

They stay. They halve the CPU of the node that limits the main job, for 2% more bytes and 12% more of a tablet's CPU. The depot showed everything later with them. We take that to come from its tablets, which are then merging on the same cores.

### What the simulation found

A pinned seed took a new path, and listed a value that had been ended. No relay was near it. A node had got nothing of a collected row but a mark, and a live set was applied only to a row with a winning cell.

Two of about 1,000 runs (`racing` 40 and `scattered` 23, with the first version) ended with a tablet holding its depot's batch back for good, for a doubt about a move. Both had lost disks. The seeds passed once the sizes of steps had changed,
as did 70 more of `racing` with and without relays, so **we do not know whether relays were the cause**. A batch that moves rows is since then relayed only early, as it always could be.

## Live commits

**Problem.** A commit of three rows that went to 75 tablets was read, encoded and signed 75 times. The pause between wake-ups did not gather commits, since each tablet's acknowledgement woke its session, which sent whatever was new.

Now small batches are shared by their spans, and during the pause all tablets are sent one snapshot (`fanout/live.rs`). The two were measured only together, since without the second few batches are the same.

| `live --table-scale 0.002`, at a load of 50 to 90 | the depot's CPU for each commit | a tablet's |
| --- | --- | --- |
| before | 11.5 ms | 0.72 ms |
| after, two runs | 7.4, 6.7 ms | 0.76, 0.68 ms |

The SQL and the commit itself are 2.4 ms of that. The rest is flat: QUIC, and polling each connection's ten loops. A commit reaches a busy depot's tablets up to 100 ms later.
