# Custody follows the file

## The problem

Up to 0.5.0 a node's duty to deliver an attachment ended with its row. A keeper that had seen the row deleted or overwritten signed `Obsolete` without the bytes. Undo then arrived, and needed them.
So `restored.rs` guessed which files an undo might want: by who had removed the row, by whether the keeper's own history had it, and by whether the tablet would hear of the undo. Each guess had a case where it was wrong
(CORE-130, 433, 435, 437, 439, P6-1, P6-5, PROM-100). A model-run study counted 39 bug pages for these 3,200 lines, three times the product's rate, and two random loads of photographs failed 7 runs of 60.

## The rule

Once any peer may have its reference, a file is owed until keepers have its bytes, whatever becomes of the row. The study's trial of 25 lines closed six cases that way.

- A commit marks each attachment that it stores, in the same write. Before, a file whose row went before the tender had come round never got a record.
- A file with no row is an *orphan* in custody, or *rowless* on a keeper of its scope. A keeper takes each offered one for `--history-days`. One that it already had goes with its history if that refers to it, and otherwise stays as long.
- A keeper that gives up the scope, or leaves, owes its rowless files like a tablet.
- A keeper that lacks what an undo has put back finds the old name in its history, and asks the depots for that.
- A receipt answers one offer, and is given only once the keeper's record is on disk. The holder records both signers.

The leftovers, the guesses, the finding `Obsolete` and the second witness are gone. 0.5.0's leftovers become marks at the upgrade, and so are owed.
The code is no shorter for it: the seal, the rowless files and the test of whether a reference has left take about what the guesses did.

## Options that lost

| Option | Why not |
| --- | --- |
| A deleted file counts as delivered only once two keepers have it, as in the trial | With three keepers the undoing one can still lack it, and `reached_depot()` would wait for the head office. Asking by the old name covers any number. |
| Every keeper fetches every old value of its history | It would copy each deleted photograph to every depot, for undos that seldom come. A new keeper's history lacks the delete anyway. |
| Offers signed with the node's key, as the study proposed for FLAKY-15 | The stolen tablet has a key, and signs for a hash that it has only heard of. The offer is sealed with the file's first slice and its proof instead, which depend on every byte. That is 16 bytes and not 96. A relay cannot gain by changing an offer, since the receipt names it. |
| A relay reads one slice from the offerer as proof | An honest full depot on the way would get the file by its own rights, and pass it on by the thief's offer. |
| The keeper decides whether the reference ever left the tablet | A mate may be carrying it. That is another guess. |
| Asking for every second receipt at every contact | With one depot that is up to 512 offers at each reconnection, for ever. It is done once `is_safe()` has been called, for orphans, and for room. |
| A keeper always keeps a deleted file for the full `--history-days` | The history's limit on size would then free nothing. |

## What is not sent

A file that was written and removed with no connection in between is forgotten. That is decided from the snapshot at the start of the next connection, and a record on disk carries it over restarts.
It is only a saving, so doubt counts as contact. One trap was found by reading: a backlog goes in steps, and a step shows rows as they were, so a reference can leave long after its delete.
The first check asked whether any cell with the reference was kept for cuts, and so sent everything: cells are kept whether or not a cut has them.

## Runs

`cases_photos_random_custody.py` wipes each tablet that says it is safe, with one to three keepers, and then undoes every delete. It passed 30 seeds, one of them only after the fix below.
On 0.5.0, asking `reached_depot()` instead, 2 of 3 seeds lost an old value. The two earlier random loads passed 8 seeds each, and the simulation 80 seeds with a history.

## Wrong guesses

- When one of two signers was lost, the other's receipt at first still counted. `reached_depot_hears_that_one_keeper_is_restored_and_the_other_lost` failed, since the other was dead and not yet revoked. Both are now asked anew.
- Examining a blob now pins it, which at first kept the part of a deleted value from being discarded (PHOTO-202's case).
- A keeper on a nearly full disk kept a deleted photograph because its history had no room for the delete, so deleting freed nothing. `history_takes_nothing_of_a_nearly_full_disk` caught that. There the file now goes at once, but [only on a node with no peers](bugs/read-1-a-nearly-full-keeper-freed-the-only-copy.md).
- The index of references left out an attachment that a late move had copied from a deleted row, and custody did not. That was harmless until the collector asked custody, and a keeper then kept such a file for ever (seed 44 of `backlogs_tear_nothing_and_end`). Both now use one rule.
- The random run's second seed found a stall that the rule does not touch. A reassigned tablet closed its tunnel to the old scope's depot once the rows were handed over, and its own depot may not read that scope's files.
  It now keeps tunnels for the scopes of its orphans too.

## Costs and what is left

- A photograph that is deleted after its row has synced still crosses the link, and stays on its tablet until it is safe.
- A keeper with no history signs for an ended write without the bytes. Two such keepers can release a file that a third, with a history, wanted. So can they by freeing one that was delivered.
- With one depot and no backups, a tablet goes on offering a deleted file, and the depot fetches it again every `--history-days`.
- Each offer costs its holder a read of 16 kB, once for each start. Nothing here was timed.
- Old values that a keeper of 0.5.0 already had only in its history have no record. They go with that history, and are not handed over when it leaves.
