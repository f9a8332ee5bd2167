# PROM-503: two mates hold each other's batches while a depot is gone (open)

**How it showed.** In seed 9202 of `scripts/promises`, `depot1` left near the end of the load. `tablet3a` then had only its mate `tablet3b`, whose only other peer was `tablet23`.
That tablet holds scopes 2 and 3, and was in sync with `depot3`. For all 120 s, `tablet3a` held its mate's batch, and `depot1`'s last one, for word of rows that had moved from scope 2 to scope 3.
The mate held `tablet3a`'s for rows that had moved "from scope 3 to scope 3", which is how a child with a new parent counts. The fleet agreed 4.3 s after `depot1` came back, and the record shows no loss.

**Cause.** A tablet's move has raced another out of its scopes. Only a node with both scopes that has had both moves can clear that, so each mate rightly holds the other's batch.
The way out is to pass a held batch on, but `doubted_spans` in `sync/src/session/passing.rs` does that **only to a peer that is a depot**. A tablet gets none, even if it has both scopes or a depot of its own.
So the move never reaches a node that could clear it, although `siding.peers` names that tablet as one.

**It is not new, and it is no documented wait.** That function dates from 8fce28c5, and 8bd4d744 does the same in the test below. The guarantees allow a wait until a node with both scopes has had the move.
But here such a node is connected throughout, and B11 promises agreement among nodes that reach each other.

## A directed test

It was run by hand on real nodes, and is not yet a case.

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

Neither has been tried. Passing a held batch to a tablet that holds both scopes would end the test's wait. But a doubt from 3 to 3 does not name the other scope, and the tablet between may only be the way to a depot.
So the batch probably has to go to every peer but its sender, hop by hop, which costs a crew's links more.
