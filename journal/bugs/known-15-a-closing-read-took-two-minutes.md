# KNOWN-15: a fault run's closing read took two minutes

**How it showed.** `every_promise_holds_while_nodes_fail` failed once at `d5892618`, beside the other tests of nodes: the fleet was seen to agree only after 121 s, and the limit is 60.
That was the only violation. In the recorded closing reads all nine nodes agree.

**What the record shows.** The run reads all nodes in rounds, and ends with the first round that agrees or begins after the limit. That round began at 121 s, so the one before it lasted at least a minute.
Only the last round is recorded, so the rest is inferred from the times of files.

- No node wrote a table file later than 11 s into the wait, and none logged anything.
- The nodes last deleted a file in `rows` after 9, 19, 20, 30, 33, 40, 72, 93 and 120 s. A reader keeps replaced files, so these are probably the ends of the first round's reads.
- The last was depot-2, and the next round began a second later. It took 1 to 9 s on each node.

So a slow read fits, and nothing points to a stall of sync. When the nodes first agreed is not known.

**Cause.** Not known, and neither is the statement. The machine was overloaded: the healed links' round trips on depot-2 were 34 to 187 ms. But load alone did not bring it back:

| Tried | Result |
| --- | --- |
| The reads' statements on a copy of depot-2, on two cores | 2.1 s |
| The same beside 24 busy loops | 29 s, of which `siding.check()` took 8.9 |
| Seed 1, three runs at once on 16 cores | agreed after 1.5 to 1.8 s |
| Six runs, on two cores each | 4 to 14 s |
| Four runs, on two cores each, with 20 to 50 busy loops from the 40th second | 26 to 56 s. No statement was seen to take over 15 s, and `siding.check()` was the slowest |

In those runs the full nodes were about equally slow. In the failed one they differed sixfold, so a statement that is slow on a certain snapshot remains possible.
One untested guess is `siding.conflicts`. A closing read asks for it four times, and each time it goes through all the notes that the checker had not seen when the snapshot was taken.
[KNOWN-4](known-4-a-fleet-took-102-seconds.md) may be the same thing.

**What was done.** Nothing was changed, and there is no test. The next step is to record the slowest statement of every round.

**Seen again** with seed 30 before 0.6.0. A round of closing reads now waits for a cheap look to agree, and slow statements are recorded. [The trace](../fault-runs-0.6.md) points to starvation, and does not prove it.
