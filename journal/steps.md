# A backlog that shows in steps

**Problem.** A week's work was one batch. On a link that is up for half a minute at a time it resumed, but nothing showed and nothing counted as delivered until the last byte.
A prefix of a batch cannot be shown, since a later transaction has overwritten some cells of an earlier one, and the store had only the later ones.

| option | verdict |
| --- | --- |
| Keep RocksDB's snapshots | Reasoned. They do not outlast a restart, and they hold back all compaction. |
| A log of transactions | Reasoned. Every write is stored twice, a hot cell crosses once for each write, and it is a second way of merging. |
| Cut only where nothing later overwrites | Reasoned. One counter that every transaction writes leaves no such place. |
| **Cuts, and keep a cell that is replaced across one** | Chosen (`store/src/cuts.rs`). A step is then an ordinary batch of an earlier snapshot, so holding back, moves, relays and staging needed no new rule. |

**One offer for the whole backlog.** An offer for each step costs a round trip each, and two depots would each be asked for every other step. So a *promise* comes first, which is trimmed and raced as one
batch was, and the steps follow without a pause.

**Kept cells are not the history.** Both hold replaced values, so we tried to design one mechanism.

| | history | kept cells |
| --- | --- | --- |
| found by | row, in the order of applying | lane and position |
| holds | decoded values | whole cells, with their dots and edits |
| of | every replaced value | only values that were written in the last 14 days, and replaced across a cut |
| optional, and in backups | yes | no |

One store would need both orders, so a second index that is about as large as a kept cell. It could not be turned off, and most of a week's updates, which replace old values, would be kept in the larger form. They share only the thread that trims.
An overwritten large value is not kept either, since its bytes would dwarf the bound. The cuts that would need it are void.

## What a step costs

One tablet's week of 300,000 rows, up the `poor` link (`siding-lab week-end --tablets 1 --table-scale 0.1 --seed 5`). These are single runs on a busy machine, so only the bytes are exact.

| steps | MB | items | seconds | the depot's CPU seconds |
| --- | --- | --- | --- | --- |
| one piece | 4.48 | 329,000 | 9.9 to 10.2 | 5.3 to 5.9 |
| of 32,000 rows | 5.15 | 365,000 | 9.9 | 8.4 |
| of 64,000 | 4.95 | 360,000 | 9.9 | |
| six small ones, a large one and a tail | 4.68 | 339,000 | 9.9 to 10.2 | 7.0 |

A dozen steps overlap the merge with the transfer, and lose all of that gain to their bytes. So a good link gets few (`sync/src/session/pace.rs`). The price is that a depot passes on no smaller step than it was sent.
It could keep finer cuts only if the sender put the overwritten cells in, which are the very bytes that were saved.

Keeping costs a tablet 10 to 15% more CPU in updates of 200,000 rows that it has just written, 3 to 9% in single such updates, and nothing measurable in inserts. That is from three pairs of runs side by side, with
keeping and without. An update of an older value keeps nothing.

In `siding-lab windows --table-scale 0.05`, the most that had crossed and did not show was 1.1 s of the link on the way up, and 13.3 s on the way down. The windows took 1.28 times the bytes of a steady link.

That measure flattered. It now also counts all bytes since the last step showed, and three whole weeks with moves gave 7.8, 5.3 and 3.1 s up, and 11.7, 10.5 and 14.8 s down, with 1.18 to 1.22 times the bytes.
A smaller run's log had a step of 33,686 rows among others of about 6,000, just after an outage, when two receipts had come together. A slow link's steps now go by no more than the transport's rate.
Three runs at a scale of 0.3 then gave 2.7, 4.0 and 0.3 s up. Whole weeks have not been run since.

## Wrong guesses

- **Steps cost 6% more bytes.** They cost 15%. There are 11% more items, and they compress a little worse.
- **Receipts tell the link's rate.** A busy receiver sends them late, so a good link was given many small steps, which made the receiver busier. The transport's own rate now decides whether a link is good.
- **A promise is kept once its last batch has been sent.** That batch can be broken off at the receiver, and the next promise was then refused as malformed. One seed in some hundreds found it.
- **Resuming is free.** After the broken step, the lanes that are left are compared and promised again. With 200 lanes of a few rows each that was 10% more bytes.

## Steps that were mostly waste

A week of edits to 500 forms took 15 times the bytes of the result, since each step carried every form again (STRESS-8). A step now doubles until what it has of replaced values is less than what is still live there (`session/waste.rs`).
So a backlog sends at most about twice what is left, and shows later where an earlier moment would cost more than that.

A share of the step's positions would not do as the measure. A long step of such edits has 500 replaced forms among 5,000 positions, and nothing else. The stored counts of live items settle it for an ordinary week, with nothing read.
