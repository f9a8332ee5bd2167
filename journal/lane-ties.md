# Work that passes a half between depots

**Problem.** A regional depot applies half of a transaction whose other scope it lacks, and has it in every later batch. A depot with both scopes held all of those back until the author returned
([SYNC-500](bugs/sync-500-a-half-stops-a-scope-between-depots.md)). Only a transaction's author has its footprint, so only connected tablets got their work past.

The half comes in three ways: from its author while no depot of the other scope is in reach, from a depot that then dies, or through a mate.

| option | verdict |
| --- | --- |
| A depot shows a half only once another has the rest | Reasoned. It alone would spare a crew that shares rows with the author, but only in the first of the three ways. Both links would have to end their batches at one snapshot, so such a tablet would lose its steps, and a broken rail would wait for another region's depot. |
| The depot keeps the other half too | Reasoned. It would hold rows of a scope that it may not read. |
| Tablets also send each transaction as a parcel while their depot may have a half | Reasoned. Uploads double whenever a common depot is slow, and a week does not fit on the shelf. |
| Apply the half, and let statements wait | Reasoned. A week of errors is worse than a week of old rows. |
| **Lanes that share no row with the held ones pass whole** | Chosen (`store/src/write/lane_ties.rs`). It serves all three ways, makes nothing wait that did not, and reads nothing until a batch is held. |

We had rejected the last because a depot "cannot tell which lanes have lost cells to the held one". Since [lost updates](lost-updates.md) it can: a replaced edit leaves a mark with its author.

**The writer says what its rows cannot.** A first design listed, on the depot, each kind of write that leaves no trace: settled copies, salvages, forwarding, conversions. Every new feature would have had to remember that list, and a
lock of an unwritten row is in no document at all. So a head says from which position its transactions were traceable, and anything that does not say so goes only with its whole scope. That is one byte in most heads.

Whole scopes, and the lanes that pass a distrusted depot's change, are now cases of one closure over lanes (`sync/src/session/whole_lanes.rs`).

**What still waits** is a tablet that has written a row of the author's, or of another such tablet's. A deleted or moved row does not tell who wrote it, so it ties its writer to every lane with an overwritten position.
In Harrowgate's week that is probably the author's whole crew. We did not measure it.

## The simulation

`simulation/halved.rs` works out from its own record which tablets are unrelated, and demands their work on the head office before the author returns.
Seed 31 held an unrelated tablet back. We twice blamed the oracle, wrongly. The tablet had once overtaken a batch, and the lane of its reissues, all holes by then, was tied to its own edits.
