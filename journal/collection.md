# Collecting tombstones

**Problem.** A deleted row left about as many keys as a live one, for ever. They can go only if no node can bring the row back, and nodes
come back from old backups, from revocation and as clones, so no acknowledgement is ever final. Of the designs below only the last was built.

| | what goes wrong |
| --- | --- |
| A replicated horizon, with fingerprints that leave out what is below it | Moving it must be atomic with dropping the graves on every node. If it is a row, idle nodes' heads keep moving; if it is in the heads, the descent must compare it. |
| Refuse batches from a node that is behind the horizon, until it has caught up | Two nodes can each be behind the other. A folder from before the first peer does that, since it collects alone. |
| Keep the ids of collected rows, as ranges | Needs no acknowledgement at all, but each rolled-back insert leaves a gap for ever, and ids cannot tell a late write from one that the delete saw. |
| **Collecting is local and safe at any time. Acknowledgements only make it cheap.** | Chosen. |

## Why it is safe

1. **A tombstone is in no fingerprint.** So nodes that collect at different moments have nothing to repair.
2. **A node that covers a delete does not show the row.** Whoever collects raises the *horizon* in the heads concerned. A batch that
   starts below a horizon would have had those tombstones, so it brings a *live set* instead, and the receiver drops the rows in the same
   publish and takes the horizons on. By induction that holds along any chain of peers, and no transaction is torn.
3. **Nothing brings the row's root back.** The root is the location cell of the insert, which nothing overwrites. It is behind the heads of
   anyone who collected it, and such cells are taken only from a repair. A repair needs equal heads, so by 2 its sender has no such row.
4. **A document without its root is deleted.** So a late write needs no check of where it came from: it is listed as `update_delete`.

For 4, a move had to stop overwriting the insert's location, and now has a cell of its own. We first meant to add a birth cell to every row,
which would have cost each insert a cell.

Safety does not rest on acknowledgements, so they need no signatures, and a lie costs a live set. That is what lets them be cheap.

## Acknowledgements

As rows, they would put 3,040 writes into the global scope for each round, and each would go to 3,040 nodes. As positions for each writer,
they would be thousands of numbers for each node. Instead a scope has numbered GC epochs (`gc/epoch.rs`), as in epoch-based
reclamation of memory. An answer is 8 bytes, travels behind the rows and only towards the depots, and is not in any fingerprint. A tablet pays
under 400 bytes for a whole collection however many others there are, and nothing when nothing was deleted.

## Reading only what can go

**Problem.** In fault seed 40142 a node began on its last tombstones so late that it missed the limit of 60 s, with about 600,000 in the fleet.
The collector rested for twice as long as its last step had taken. That counted the removal of every tombstone, each wait for a large merge, and
any time for which the process was paused. A depot also started no GC epoch meanwhile. The run's logs were not at hand, so we cannot prove that this was its
cause. But a lone node shows the same every time, if 500 rows are deleted while it collects 599,500:

| seconds, with a step every 200 ms on a very busy machine | the 599,500 took | the 500 then took |
| --- | --- | --- |
| before, three runs | 2.7, 3.5, 5.3 | 6.4, 8.3, 12.2 |
| after, three runs | 3.2, 3.5, 3.8 | 0.9, 0.9, 0.9 |
| before, paused for 10 s in the middle | 13.7 | 28.5 |
| after, paused for 10 s in the middle | 13.9 | 0.9 |

The rest was needed because each collection read every deleted row. A depot can have millions that wait for an absent tablet, or stay for good, while other
scopes fall due every few seconds. So the collector then rested for 2 µs for each row that it had read and had to leave. That bounded the waste, and still made
collection slower with the years.

| option | |
| --- | --- |
| Rest for the rows that had to stay | Built, and replaced. |
| Tombstones in a key space of their own (reasoned) | Every look-up of a missing row would try a third place. |
| A list in the order of places, read up to the cutoff (reasoned) | A tombstone has several places, and its rows would be read in no order. |
| **A list of each scope's tombstones** | Chosen. It is one key for each tombstone, none of which is read more than three times. The rest is gone. |

## Rows that have moved

**Problem.** Such a row was never collected, and kept its values in every scope that it had left. After 45 weeks of `aged` at a tenth of its size, a depot had
36,600 graves, nearly all of them such rows, at 280 bytes each without their items. A living row takes about 135 with its indexes.

**Something must stay for each.** A move copies the root. So if an old disk moves the row again, a node that holds only the new scope gets a whole row, and only
a memory of that very row can tell it from an honest move. We call that memory a *death record*.

| option | |
| --- | --- |
| No record; a depot marks the row when it sees the late move (reasoned) | Until then, tablets that saw the row die would show it again. |
| A depot marks all fragments in one transaction, so that they go together (reasoned) | A depot that is lost with half of it would hold tablets back for the sake of housekeeping. |
| A record in every scope | Built, in `d262072`. See below. |
| The same, with the signed move in each record (reasoned) | Half of a fragment's bytes, and a first copy's live sets would outgrow their frame. |
| Lists of records, which a depot signs and which replicate as rows (reasoned) | It would remove the rest. One row's merge would then depend on another. |
| **A record only where the row's id proves the scope** | Chosen. Elsewhere the fragment stays, without its values. |

**Why not in every scope.** A record has no signature, and a thief could send one for each id that it can guess, to take effect when that row is handed to its
scope. So a tablet's word counted only for a row that had provably lived there, and otherwise hid the row until a depot denied it. That passed most seeds. But a
node that has missed both a move and the delete, and catches up from a tablet, has no such proof. It showed the rest of the deleting transaction with the row
still alive, in about one seed in a thousand (5000984, 5001911). To believe the tablet there would let a thief hide other scopes' rows. A record for the scope of the insert has no
such problem, since any member of that scope could have deleted the row.

**What the simulation found** in the design that stayed. `simulation/moved.rs` has runs with many moves, restores and hasty collections.

- A tablet looked for records in all its scopes but the global one (5000102), and a node that had gained the scope of the insert looked only there (5000401).
- A late write was not listed, because its row's new scope had been collected, and giving a table scopes signs no move (5000044, 6000002, 6100905).
- A mark guessed which writes the delete had seen, although the delete itself was there, and hid a lost update (5000066).
- A fragment whose link had been collected passed for a row that had never moved (6000100).
- A stand-in was written into a scope that was being dropped (6000914).
- Repair raised the version of an erasure each time that an old disk came back (6100965).

## Copies that are settled late

`siding.settle` announces a strict transaction's cells at the settler's places, and the writer may have announced them at its own. Seed 43005 of the
simulation, and the runs that were then written for that corner, found two faults.

**An insert was split between two places.** Of two announcements of one write, the root kept the author's, but the other cells kept the greater place.
A settler that got the author's insert together with a live set dropped the root, and took its own values for late writes. Its live set then showed an item at
the place where a third node had the *root*, so that node kept the row. Every cell now keeps its author's place, and an insert stays whole. Without
that, 38 of 200 such runs fail.

That was not the whole of it. In seed 231691 the author's root came from one peer, whose other cells were erased, and the erasures were left to another
peer, which had collected them. So a live set now also drops every cell that has the insert's version.

**A transaction that had been passed over was taken for collected.** Whether an announced insert is that of a collected row is told by its time: the
writer's horizon has the time of the latest insert that was collected. But strict commits overlap, so a writer can commit a later one and be destroyed
before its earlier one is delivered. That is just the copy that needs settling, and it was refused or its rows were dropped.

| option | against it |
| --- | --- |
| Decide strict commits in the order of their times (reasoned) | One that cannot reach its peers would use up the time of all behind it. |
| A writer for each commit that is at the gate (reasoned) | Dozens of heads for each run, and they stay for good. |
| Keep the tombstones of rows that passed another transaction (reasoned) | Whether a row is a tombstone would no longer follow from the row. |
| **A head names the earlier transactions that are still undecided** | Chosen. It is one byte in a head unless commits pass each other. |

Without it, 2 of 200 such runs fail. It also replaced the positions that each copy used to record. A node whose clock is set back goes on with
new writers, so that each writer's times only grow. With both fixes, seeds 0 to 999 of those runs pass, with 15,126 copies settled.

Only the first 32 *refused* transactions of a run that a peer was sent are named, since there is no limit to how many those are. If the copy of a later one was settled all the same, its inserts could still be dropped, until [LEFT-2](bugs/left-2-a-settled-refusal-passed-for-collected.md) was fixed.

On the design that stayed, 3,100 new seeds of five kinds of run passed, 1,200 of them with many moves.

## What else grew

Counting the keys of each kind while `aged` ran showed two more things.

- **Suspects.** A tablet takes a row that refers to another scope for an orphan, and looked at it again only when somebody read `siding.conflicts`. Its local keys grew from
  7,600 to 24,100 between weeks 14 and 45, and every round of the checker goes through the suspects. They are now all reviewed whenever they have doubled.
- **RocksDB's MANIFEST** grew by 228 kB in 24 minutes of `soak`, and by default starts afresh only at 1 GB. It now does so at 1 MB, or more if there are many files.

**A depot's memory** was not leaking: it levels off after about 20 minutes of `soak`. With two arenas for jemalloc in place of 32 it was about a fifth lower in one
run, so some of the slow rise is fragmentation. We left that setting, since we did not measure what it costs large merges.

## What is not collected

- **A deleted row's fragments in the scopes that it was moved to**, and its death record where it was born. A living row keeps its old values in each scope that it has left.
- **What is left of late writes** to collected rows once they are dismissed, and of inserts that `siding.settle` or a salvage announced for
  their author. These are rare.
- **A retired writer's head**, of about 130 bytes. Its items, tombstones and summaries all go. We could not remove the head without losing
  writes. Two old folders can each have a writer that the fleet has no head for: one whose rows were all deleted and whose head was removed,
  and one that was started from a copy and has never synced. Nothing in the folders tells them apart, so the fleet must remember each writer
  and its last position, or go by age. Ten bytes would do for that, but only if relays were believed without the writer's signature. A depot's took 109 bytes each on disk in
  `aged`. They cost a reconnection next to nothing (`idle` has 100,000), but a start reads them all, and a first copy checks each one's signature.

## Can the simulation fail?

Its collecting runs delete more, dismiss entries, and in over half of the seeds let nodes collect at once, as if every answer were a lie. Rules were
broken one at a time, and seeds 0 to 47 run again:

| broken | seeds that fail |
| --- | --- |
| an update that lost to a delete keeps its grave | 37 |
| a live set is sent | 28 |
| collecting raises the horizon | 28 |
| the receiver of a live set takes on its horizons | 27 |
| a live set spares later writes | 20 |
| a copy of the root does not count where the real one should be | 11 |
| GC epochs wait until the peer shows the rows | 7 |
| old cells of collected rows are held back | 6 |
| a call waits for every answer | 5 |
| a hand-over is not trusted as a repair is | 2 |
| the wait is three calls; a repair is not trusted after a collection; a late move is marked; a tombstone's winners are announced again | 0 each; `collection.rs` has a test that fails for each |

Three long runs were made as the code changed. Of 10,000 seeds, 3 failed; of the same on a later version, 1; and of 5,000 others, 1. Three of the five
never stopped opening rounds, which was not seen again after the sharing of transfers was changed, and two left tombstones uncollected. One of those
is the last bug below; the other was not looked into, and neither was the cause of the three. A fourth run, stopped after 7,000 seeds, found the released rows below. On the final code 1,500 seeds were run, and passed.

## Bugs

The simulation found these, in this order. Each number is a seed of the version at the time.

- **A tablet could put a depot's collection off for ever** (478), by telling it of each call before the other depot did.
- **Repair never ended** (727). One node had collected a row and then got a late write that another's tombstone beats. No item of the
  tombstone was at the place that differed. Its holder now announces the winning cells again.
- **Nor did it when two deletes raced** (944), and only the erased cells of the later one arrived.
- **A tablet showed a row that its depot did not** (529). A late move came from a node that gave the scope up, and so never got a live set.
- **Live rows were deleted** (850, 981), twice. At first a node deleted a collected row afresh, in order to list its late writes or to hide a
  late move, and then did so only after a GC epoch. Both mistook a row that one node had lost for a collected one. Now nothing is ever erased
  on the strength of an absence. The key is announced again, with a mark that the root is gone, and whoever has the root takes the mark back.
- **That take-back was final** (2021735 of the salvages, much later), since the mark was to come with any live set that would take the root. But a salvage had cost a depot
  its horizon, so the mark came first. The mover took it back and then lost its root, and tablets of the new scope alone showed the row for good. Marks now go in rounds:
  a node that loses its root speaks above the last take-back, and one that has the root above the last mark.
- **A released half of a move brought a row back** (2818), because the copy of the root passed for the real one.
- **A move that was being committed while its row was collected left no link** (205), and depots took it for smuggling.
- **Settling a strict copy brought its row back** (1755), after the writer's own insert had been deleted and collected. A horizon now has the
  time of the latest insert that was collected, and another node's announcement of an earlier one is dropped.
- **Released rows vanished** (15508, 17125). Their inserts were lost for good, and the missing roots were taken for collected ones.
- **A node that regained a scope never answered its GC epoch** (17648), since it had nothing to say of it when the round began.

A test that was written for something else showed that a node which had lost a row, and then collected its delete, had a horizon that did
not cover the root. And reading showed that a salvage on top of a stale copy vouched for rows whose deletes it had collected.

The soak run found that a large publish could not catch up with 2,000 rows a second of other changes, which had nothing to do with collection
but stopped it: each such row was looked up in every sorted run. A filter now spares those that are in none.

The fault run found two wrong entries in `siding.conflicts`, both where the stale node never got its live set: a salvaged update had no key, and a
child that had only followed its parent was listed with all that the move had copied.

A later fault run found the same for a strict commit whose row was collected while it waited at the gate. A draft looked for collected rows only when it
was begun. The commit now keeps that snapshot, and takes the key from it when it is written. Our first mend counted all that the commit had seen as
seen by the delete, which hid other lost updates in 4 of 1,500 runs with late settling.

**What remains.** A live set cannot tell a collected row from one that the sender has lost through a bug, since damage leaves no holes. The
receiver drops such a row, and repair brings it back from any node that was not behind. It is lost if there is no such node.

That is LEFT-3. For 0.6.0 we could bring it about only by removing a row with the tests' own call (`a_row_that_a_live_set_takes_for_collected_comes_back_from_a_node_that_was_not_behind`).
In 624 random runs, a tablet lost a file of inserts and collected deletes, was salvaged, and exchanged live sets with two other nodes. None of those that listed no loss lacked a row anywhere.

