# PROM-503: two mates hold each other's batches while a depot is gone

**How it showed.** In seed 9202 of `scripts/promises`, `depot1` left near the end of the load. `tablet3a` then had only its mate `tablet3b`, whose only other peer was `tablet23`.
That tablet holds scopes 2 and 3, and was in sync with `depot3`. For all 120 s, `tablet3a` held its mate's batch, and `depot1`'s last one, for word of rows that had moved from scope 2 to scope 3.
The mate held `tablet3a`'s for rows that had moved "from scope 3 to scope 3", which is how a child with a new parent counts. The fleet agreed 4.3 s after `depot1` came back, and the record shows no loss.

**Cause.** A tablet's move has raced another out of its scopes. Only a node with both scopes that has had both moves can clear that, so each mate rightly holds the other's batch.
The way out is to pass a held batch on, but `doubted_spans` in `sync/src/session/passing.rs` did that **only to a peer that is a depot**. A tablet got none, even if it had both scopes or a depot of its own.
So the move never reaches a node that could clear it, although `siding.peers` names that tablet as one.

**It is not new, and it is no documented wait.** That function dates from 8fce28c5, and 8bd4d744 does the same in the test below. The guarantees allow a wait until a node with both scopes has had the move.
But here such a node is connected throughout, and B11 promises agreement among nodes that reach each other.

## A directed test

It was first run by hand on real nodes.

1. `defects` is scoped by `region`, `parts` takes its scope from its defect, and `notes` has no scope. Defects 1 and 3 are in region 2, and defect 2 in region 3. There is one note, and one part, of defect 1.
   The depot moves defect 1 to region 3.
2. `carrier` holds regions 1 to 3 and calls the depot. `mate` holds 3 and calls both. `tablet` holds 3 and calls the depot and `mate`. All sync, and `tablet` loses its links.
3. The depot runs `UPDATE parts SET defect = 3`, and then updates the part and the note in one transaction. `mate` syncs, and loses its link to the depot.
4. `tablet` runs `UPDATE parts SET defect = 2`, and gets its link to `mate` back. The two must agree within 60 s.

Two variants gave the same results: the depot moves defect 1 back to region 2 in step 3, or the statements and scopes are those of SYNC-800's case. Each of the three ran once for each cell.

| | 8bd4d744 | the build that failed seed 9202 |
| --- | --- | --- |
| As above | each holds the other's batch after 65 s | the same |
| Then `mate` reaches the depot | they agree in 2.3 s | 2.3 s |
| Or `tablet` reaches `carrier` | not run | 0.4 s |
| Control: `mate` never loses the depot | 2.3 to 2.4 s | 2.4 to 2.7 s |

Two seconds is the delay before a batch is passed on. An unrelated row that `tablet` inserted during the wait did reach the depot.

The run's folders had agreed before they were kept, so they do not show which of its rows raced. That it had this cause rests on its links, its messages, and `tablet3a`'s eight new parents in the 18 s before the load ended.
In the test the mate says "from scope 2 to scope 3". The run's "from scope 3 to scope 3" was not reproduced; by the code, a node says so once it has met such a race (`has_met_race`).

## Fix

| option | verdict |
| --- | --- |
| Pass it to a tablet that holds both scopes, or to any wider one | Reasoned. A doubt from 3 to 3 does not name the other scope, and the only way to a depot may be a mate with the same scopes. |
| Pass it to every peer but its sender | Reasoned. Each hop adds conditions, so no node knows a batch when it comes round again. A crew with no signal would copy each held batch along every path, for a week. |
| Tablets always tell each other their distances from a depot | Reasoned. Every window of signal would cost every crew messages, for a rare case. |
| **They tell them only while one holds such a batch and has no depot** | Chosen (`sync/src/replica/ways.rs`). |

A batch goes only from a peer that is further from a depot to one that is nearer. Where all mates reach each other none is passed on between them, since the sender has the same way itself.
A silent peer is no way. Nothing here decides what is applied, so a wrong distance can cost only bytes or time.

**Cost.** One more control message, `Way`. The question, the answer and the batch each wait 2 s at each tablet.

**What is left.** With no depot in anybody's reach, the batch is not taken to a third tablet that could clear it. A stolen tablet can claim to be near a depot, and drop what it is passed, which is no worse than before.

**Tests.** `a_batch_in_doubt_reaches_a_depot_through_other_tablets` and the two after it, and the case `mates_that_reach_a_depot_only_through_a_third_tablet_hold_each_other_back`.
