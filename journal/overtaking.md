# Work that passes a held batch

**Problem.** A batch is a whole snapshot. When the only depot was restored, one transaction across two regions kept all of one region's work from
the depot and from its mates until the other region came back, which can be a week. If it had also written to a table with no scope, it did that to the
whole fleet. Neither test had met it: the fault run and the simulation both asked for agreement only after every node was back or the half was released.

## What can be separated

Not "the snapshot without the held lanes". There is no log, so the held transaction may have overwritten one row of another, and the rest of that one
would be shown alone. And a new write may have replaced the held one's value with one that was made from it. Neither leaves a trace in the documents.

| option | against it |
| --- | --- |
| Only whole scopes (built, as one of the two answers) | It is safe as it stands, but does nothing for the region that has the half. |
| Publish everything, and hide the half from queries (reasoned) | A second, older state of each such row, in every index and every read. |
| A tablet's own lanes, whole, with a record of which lanes they have met (reasoned) | One dependent write holds up all that the tablet does until it restarts. A depot edits what crews wrote all the time, so that is the usual case. |
| Heads with gaps (reasoned) | Comparing, trimming, caching and collecting all rest on a head being one number. |
| Single transactions, which the *depot* announces at its own places (built first) | See below. |
| **Single transactions, which the tablet reissues under a writer of its own** | Chosen. |

Single transactions need to be told apart, so a tablet's commit leaves a *footprint*: the keys of the rows that it wrote or referred to, and the places
of the cells that it overwrote. All else is worked out from the documents when a peer asks. So nothing is added to a merge, or to any commit on a depot.

**The depot's announcement failed.** It made the depot the author of a transaction across scopes, which can be lost with it like any other. In seed 1638
of the mixed simulation the depot handed on one half and was restored again, and every tablet was stuck until a release, for a transaction that its
author still had. With the tablet as the writer, that cannot happen, and the rows are not sent back to it either. The receiver needs no code for it at all.

Reissued cells are what a [settled copy's](collection.md#copies-that-are-settled-late) are, so the same rules keep them from bringing a row back.

A commit that takes values from a sequence now and then notes that in a row of the node's own. That tied unrelated transactions together, so such
bookkeeping is left out of the footprint.

A fault run found that the cells which a transaction *overwrote* are not enough. It can read a value `FOR UPDATE`, a merge can replace that value, since
merges take no locks, and the transaction then writes what it made from the first. So the footprint also has the cells of each row as it was when locked.

Longer runs of the simulation found three more. A node that was about to gain a scope called the needs there met, and the sender later took that for its
heads (seed 231546). A settled strict copy went ahead of what its writer had seen, which the settler cannot know (230606). And each large batch that
was held back had the conditions of all before it, *their* conditions included, so the list doubled each time (230057). That one was older than overtaking.

**What it costs.** While a batch is held, the rows that pass it cross the link twice. Each run of a tablet that reissues leaves one more head in each
scope concerned, and another if its link breaks in the middle of an answer.

**What still waits.** Two tablets that each overwrote the other's work on one row, when the depot has neither write, each wait for the other. Together they
could be shown, but no node has both footprints. [Urgent transactions](urgent.md) do not wait for what they overwrote, so this does not hold them up.

## A backlog that passed too slowly

In seed 4020589 an unrelated transaction had not arrived after 60 simulated seconds. Nothing was stuck. A trace of the requests showed that every
answer brought rows and said that there were more, and that the depot then sat out its pause of 200 ms all the same. That run's chunks had one or
two transactions each, and its clock moves in steps of 5 s, so twelve chunks were all that could pass. On real nodes it cost 200 ms for each 32,768 rows.

The pause is there so that a tablet which keeps writing is not searched after every commit. A backlog needs none, so the depot now asks again at once
if an answer brought rows and promised more. An empty answer is still followed by the pause, or a peer could keep the depot asking at no cost to itself.
With the clock stopped, 70 of a backlog's 400 rows arrived before, and all do now.

## Work that comes through a mate

This was only reasoned, and is not built. A tablet that reaches the depot only through a mate has its work shown there at once, since the mate does not
hold the scope that is awaited. The mate cannot send that work ahead, since only the author has the footprints.

| option | what it takes |
| --- | --- |
| The mate passes the depot's request on to the author | Both links must be up at once. The mate must carry the answer without merging it, since it has those cells at their first places and would drop the reissued ones. |
| Footprints travel with batches between tablets | They must be signed, or a mate could tear another's transaction by lying about one. The mate would reissue cells that are not its own, and the depot lets a node name only its own places as early. |

Either is a new part of the protocol. The second also works when the links are up at different times, and is the one to try.

## Figures

One run on a machine that was very busy with other work, on loopback. A tablet had 6,000 transactions of 50 rows, and a tenth of them depended on the half.
The other 270,000 rows were on the depot 12.7 s after the tablet started, and on its mate after 12.9 s. Counting the held batch, it sent 8.4 MB. Later
commits reached the mate within a second. Making those transactions took the tablet 10.65 s of CPU, against 10.05 s in release 0.1.0, with many other changes between.

## Can the simulation fail?

`simulation/restored.rs` restores the depot while some tablets stay away. It works out from its own record which transactions are unrelated, and
demands those on the depot and the mates before anybody returns. Rules were broken one at a time:

| broken | seeds of 0 to 99 that fail |
| --- | --- |
| the other cells of a transaction's rows count | 59 |
| a transaction needs those that it shares rows with | 53 |
| the cells that it overwrote count | 38 |
| anything overtakes at all | 26 |
| reissued scopes need each other | 2 |

With the check widened to the old promise, of all that a transaction could have read in any scope, 6 fail.

## What a transaction comes with

docs/guarantees.md used to say that a transaction is never visible without the writes that it read. That was false: a depot can read region 2 and write
region 1, and a tablet of region 1 can carry the result to another depot.

| to make it true (both only reasoned) | against it |
| --- | --- |
| A transaction needs the heads of all scopes that its node holds, or that it read | Every report that a depot stores would be a transaction across all regions, and after a restore each would wait for all of them. |
| Record the rows that it read | Every scan would pay, and a row that it did *not* find because of a delete leaves nothing to record. |

So the promise was cut to what is true, in two parts, and `ledger/causes.rs` checks both after every change in every run of the simulation. Overtaking
narrows the second part further, and that is deliberate: a tablet that has the half could have read it in any transaction, so either none of its work may
pass, or reading cannot count.

Our first wording of the first part was too strong as well. A row that moves takes its values to a scope where the rest of their transactions is not
owed, which seed 1708 pointed out.

## A scope that is hidden during the search

Seed 109 of the photographs' simulation, at 95806036, left a narrowed tablet with a table in doubt. The first guess was its own client's move, which was wrong.
A backtrace showed the reissue: the search had read a snapshot from before the scope was hidden, and the new heads were stored after. A head in a shown scope then named
a position in the hidden one, which the tablet could no longer clear. Urgent parcels had the same race.

Checking the newest snapshot first would only narrow the gap, so the store refuses such heads under its lock, as it does a commit. The transactions then go with the backlog.
