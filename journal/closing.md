# How rows leave the global scope

## The problem

Up to 0.3.0, a scope rule moved a table's rows at once and under their ids, and erased their values in the global scope (a *withdrawal*). Six open bugs came from that.
The erasure raced with nodes that still wrote the rows (PROM-18, PROM-222, SYNC-63, PHOTO-29), and the id let every tablet write the row for good (SEC-19, SEC-41).
Each had had a fix, and each fix had a remainder.

## The rule

A row of the global scope whose table's rule puts it elsewhere is closed. When every member has said that it knows, one depot deletes it and inserts it under the id for its scope.
Nothing races with that, and nobody else has a claim to the new id. `closing::may_move` is the one place that keeps any other move from taking a row out.

In the simulation (`simulation/closing.rs`), a depot that moves the rows without waiting for the answers loses a write on 39 of the usual seeds. With the wait, those and 300 new ones pass.

## Choices

**Answers are rows, and not GC epochs.** An epoch was the first idea. But one that is running has to end before the next can begin, so tablets that call weekly would be waited for twice.
Epochs are also paced by the size of the fleet, and know nothing of a commit that is under way. A row needs no new message, and arrives behind its node's earlier writes because batches are whole snapshots.
It costs each node one small row and one head for every member, in a fleet that has had a roll call. The answer has no footprint, or it could overtake a held batch.

**A node answers when it has a closed row, and not when it hears of a rule.** Otherwise every tablet would write to the global scope on joining any fleet with scopes.
The price is that late inserts into a table that was empty at the call start their roll call only when they turn up.

**Who is away is found by asking.** A depot's connections do not show tablets behind other depots or mates, gossip of sightings is up to five minutes old, and a link that has just died looks alive.
So the call writes a probe, and waits until nobody new has echoed it for 5 s.

**The right to change the schema orders everything that may write a closed row:** DDL, repairs and the move. A second lock was not needed. A row with no scope stays closed on every node, where it is listed.
Moving it to the depots would have been simpler, but would bring back what PROM-4 removes.

**The new id follows from the old.** Two depots that both move a row, after a forced fork or a restore, then make one row. If that id has been used, because the rule was taken back and given again,
the start in the id is counted up. Notes that name a parent compare only the nonce and the counter, so none is rewritten.

**Rows do not wait for attachments.** The first version had the mover fetch every value first. That needed two more calls into the network layer, and a revoked tablet's unsent photograph would have kept its row on every node for good.
It also still left one copy in the fleet after the move. Keeping the copies needed keepers to match an old name with a new one anyway, and with that the wait could go. A missing ordinary value does keep its row closed, since its author keeps no record of it.

**The delete yields.** With a plain delete, a revoked tablet's delete of the old row merged with it unnoticed, and the row lived on. It is now listed.

**A released half is made good from notes.** The move's deletes reach every tablet, and its inserts only their own scopes. So a release on a depot that lacks the move would delete the other scopes' rows (SYNC-61).
Leaving the values in the deleted rows for a while does not help a depot that is restored later. Moving the rows before the release does not help one that lacks the rule.
So in a fleet that has had a release, the merge notes each such row, and the depot inserts the successors that have not come. If the tablets have collected the old rows, only the backup has them.
To close that too, every node would have to keep a stub of every row for good.

## Measured

One run each, on three cores of a machine with a load of 88, so only the order of size means anything. For 200,000 parents and as many children, a lone node took 34 s, and 0.3.0 took 26 s.
With two tablets all had their rows after 27 s, against 23 s. In a fleet of two depots and 40 tablets, the call took 0.8 s for 200 rows, probe and roll call included.

## What stays of the old way

Stored rows of 0.3.0 have withdrawals and global ids, and its unsent work may bring more. So all that reads those stays: `departure.rs`, `latecomers.rs`, `late_edits.rs`, `spared.rs` and `rescue` in the store.
Nothing writes a withdrawal for a new rule. `correct_location` stays as well, since a change from one rule to another closes nothing, and has the race of SYNC-63.

A copied folder that knows of no other member used to keep its rows' ids, in case its original had founded a fleet since. It now moves them at once, and such a fleet's edits are listed.
