# The simulation

**Problem.** The [fault runs](fault-runs.md) use real processes, so they try few orders of events and cannot replay one. Sync and strict mode are
state machines, so one thread can drive seven nodes of them from a seed.

## What is real

The stores on RocksDB, merging, sync, collection and strict mode are the code that ships. The test plays the part of `net`: it owns the clock, takes
each frame from one session and hands it to the other, and chooses what happens next. It has no QUIC, no SQL and no indexes, and membership is a
table that each node is told of at a different time. A crash drops all that a node had in memory. Losing unsynced writes is left to the fault runs.

A strict commit blocks its thread at the gate. Threads that hand a baton on would have kept that, and were only reasoned about. Splitting
`Store::commit` into `propose` and `decide` was simpler, and leaves a transaction open across any other event, which found bugs in collection too.

A run is 500 events, and has only some kinds of trouble, since a bug that needs two is easily drowned by a third.

| checked | when |
| --- | --- |
| No node shows part of a transaction, or a write that was not committed | after every change on any node |
| No node shows a transaction without [the writes that it must come with](overtaking.md#what-a-transaction-comes-with) | the same |
| Enough peers have each committed strict transaction, as a copy or for good | after every event |
| An acknowledged one is shown on enough peers; no client waits past its time-out | at each answer and each poll |
| A settled copy is whole, and comes after all that it saw | at each settling |
| Every link is in sync, and all nodes agree with the record of what was written | after the heal, over the links that were up, so a stuck one is found out |
| The next strict commit succeeds with no time passing, and no copy is left | the same |

## Can it fail?

The node was broken on purpose, one way at a time, in a patch that was never committed. Each break was run with seeds 0 to 199.

| broken | seeds that failed | as |
| --- | --- | --- |
| a transaction's scopes do not need each other | 200 | torn |
| a peer says that it has stored a copy, and has not | 94 | would be lost with its writer |
| a commit never times out | 94 | a client is kept waiting |
| a peer says that it shows a transaction, and does not | 90 | acknowledged too soon |
| a quorum is one short | 35 | would be lost with its writer |
| a peer drops a copy without syncing first | 23 | the same |
| a peer is not told what a transaction saw | 23 | shown without what it saw |
| a refusal is not passed on | 21 | a copy is kept for ever |
| a writer stops asking its peers after a while | 17 | strict commits fail after the heal |
| forwarding needs the depot's own other half, as it used to | 3 | stuck after the heal |
| `Prepare` is sent after its parts were dropped, as it used to be | 2 | a listed copy lacks rows |
| a forwarded edit does not need its transaction | **0**, and 1 of the next 2,000 | |
| the links of a drag are not waited for | **0**, nor any of the next 2,000 | |
| a copy that an older connection left is not asked about | **0**, nor any of the next 2,000 | |

The last three need four or five nodes to meet in one order, or two links to overlap at one moment. Each now has a test that plays that order, and
fails with the break (`forwarding.rs`, `strictness.rs`). So a clean run says less about forwarding than its count of seeds suggests.

## Speed

A seed takes about 0.3 s of one core. On commit `e99a194`, 8 cores ran seeds 20,000 to 39,999 in 779 s, with 1.8 million commits and no violation. The profile is flat: opening RocksDB is 13%, checking signatures 8%, and the
checks themselves 6%. Shorter runs or fewer nodes would make more seeds and test no more, so they were left as they are.

## What it has found

[strict-mode.md](strict-mode.md#without-sockets-or-clocks) and [moves.md](moves.md#forwarding-that-is-lost-with-its-depot) have the bugs in those parts.
In 10,000 seeds it also found two sessions that never stopped talking: one gave way to another peer's transfer, opened a new round, could not
lean on that transfer and gave way again. A session now gives way twice at most before it has a batch shown.

It missed [a tablet that never heard that it had lost a scope](membership.md#hearing-that-a-scope-has-gone), because it tells nodes of their rights itself.

The first run of 100,000 seeds, on `f42c920`, failed six. Four were the check's fault (below). In seed 51437 a release had given up the scope where a
child was born, so every node took the others' copies of its root for smuggling, and fingerprints differed for good although queries agreed. A copy of a
location that is already stored is now let through. The second run, on `4df1060`, failed only the sixth, [seed 43005](collection.md#copies-that-are-settled-late).

A corner that chance reaches once in 100,000 seeds is as good as untested. So `simulation/settling.rs` has runs that do little else, with the same checks:
they strand copies, delete and collect their rows elsewhere, settle them, and let nodes sync with several others at once. Our first version drew these
steps independently, and passed 300 seeds on the broken code. It fails only now that one event takes the steps in their worst order.

New seeds still find bugs, and a few hundred are too few to judge a change to moves. Three busy cores run about 50 of these a minute.

| commit | seeds | failed |
| --- | --- | --- |
| `8bd4d744` | 250 each of the crossed, urgent, stepping and racing runs, from 300000 | One: [SYNC-900](bugs/sync-900-a-doubt-that-no-head-named.md) |
| `9eb10fe4` | 704 urgent runs with moves, from 320000 | None |
| `9eb10fe4` | 15,507 of many kinds, on a cluster | 26. We put about half down to [urgent moves](urgent.md#moves), which were taken out. |
| `bb125958` | 704 urgent runs of three kinds, from 600000 | One: [SYNC-902](bugs/sync-902-regional-depots-wait-for-each-others-departures.md) |
| `17eaf216` | About 26,300 crossed and urgent runs, on a cluster | Five: SYNC-902 twice, [SYNC-950](bugs/sync-950-a-hand-over-comes-before-its-writes.md), and [two of the check's own](bugs/sync-951-two-checks-knew-too-little.md) |

Each definition in the urgent runs' schema moves a real index. Changes of types and enums meet steps and urgent work only on real nodes, in `cases_sync_urgent.py`.

## Where the check was wrong

- It could bring a link back to life after an error had ended it, and the keeper then vouched for copies that the failed step had not stored.
- It demanded that a copy come after all that its writer saw, even in a scope that the writer had given up. The first mend excused that writer in
  every scope, which a second model pointed out.
- When settling a copy revived collected rows, we first stopped settling in the runs where roll calls can be wrong. That hid a real case, which has
  since been mended, and settling is on in every run again.

**Second reading.** cfef6ec8 excused any missing delete of a row that shows another, which was too wide. With 19cba5c5 some node must have collected that delete or a later one, which is
the one way in which it can be gone. The row still has to show as deleted, and the transaction's other writes are still checked, so that is as strict as it can be.
