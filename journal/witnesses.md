# Absence may hide, and only a witness may erase

**Problem.** The worst bugs of 0.7.0 had one cause. A node concluded something from what it lacked, and replicated the conclusion. "No root" meant "collected", but a salvage takes roots away too.
Such guesses had four different guards, and some had none. A model-run review of the design found that, and proposed three rules.

## What is missing

`store/src/gc/absence.rs` now says once what a missing write means. Past the heads it has yet to come, in a hole it is lost, and only otherwise has it been overwritten or collected. We went through each place that asked only the heads:

| Place | What went wrong |
| --- | --- |
| The sieve dropped a hand-over's covered cells | [CREW-10](bugs/crew-10-a-hand-over-was-dropped-over-a-hole.md) |
| Forwarding marked a moved row with no root as collected | [STORE-408](bugs/store-408-a-salvages-mark-erased-a-late-update.md), [DESIGN-3](bugs/design-3-a-row-moved-over-a-hole.md), STORE-407 |
| A dismissal deleted a row with no root | [DESIGN-7](bugs/design-7-a-dismissal-deleted-a-living-row.md) |
| A live set left out the holes beyond its horizon | [WITNESS-1](bugs/witness-1-a-live-set-took-a-lost-late-update.md) |
| A repair erased covered writes beside an epitaph | [WITNESS-2](bugs/witness-2-a-repair-erased-a-late-update-in-a-hole.md) |
| A new delete erased covered writes | [WITNESS-3](bugs/witness-3-a-salvage-erased-a-late-update-that-it-had.md) |
| The sieve made an epitaph of covered cells, and dropped a second announcement whose original was covered | Only reasoned. Both now ask the holes. |

## The inferred mark

| Option | Outcome |
| --- | --- |
| It names only the insert | Built first, as proposed. It passed 240 new seeds with salvages, but failed `a_scope_that_is_handed_over_brings_no_row_back_even_by_a_move`. With no fault at all, a reassigned tablet's late move listed every earlier update of the row as lost. |
| **It names what this node is sure to have had, and never erases** | Chosen. It is written only inside a horizon and outside holes. Each write that it names must be covered in the first scope, in a lane with no hole. That is the proof that a live set has. |
| Readers ignore what 0.7.0 inferred | Not built. Index entries and references to large values are derived from that reading, and nodes of 0.7.0 would go on believing the mark. |
| **A merge overwrites what 0.7.0 inferred** | Chosen. New marks have a rank above 0, and so beat the old ones on every release. The old item is then gone, so a tablet of 0.7.0 behind an upgraded depot never gets it. |

A stored mark of 0.7.0 goes on hiding what it names until its row is next merged. It is overwritten before anything could be erased by it.

**Cost.** A version does not tell its position, so one hole anywhere in the lane of the insert stops the mark. Tablets of the new scope then show a collected row that was moved late, until its mover has had a live set.
If a row's root is lost for good, they go on showing their copy, while depots list its values as `update_delete`.

## What was collected stays dead

The salvage and the sieve both passed over a collected row that had moved. They now write the same delete, in the scope where it was collected ([STORE-409](bugs/store-409-a-salvage-with-a-stale-copy-revived-a-row.md), [DESIGN-6](bugs/design-6-a-collected-row-came-back-by-a-move.md)).

The third rule was never to collect a row that has moved. We did not build it. [SYNC-991](bugs/sync-991-a-child-followed-a-half-collected-parent.md) had a smaller fix, and [SYNC-992](bugs/sync-992-a-late-update-of-a-half-collected-row-takes-a-repair.md) costs only a repair.
Under that rule, to drop a table that was given its scopes late would leave every row's key on every tablet for good.

## The erasures by absence that remain

`erase_collected_writes`, `settled::was_ended` and `ended_in` still erase a write because it is missing. Each also needs a record that the row was collected, and none acts where a salvage may have lost the write. To delete them would list seen updates in fleets that never had damage.

## Invariants

`SIDING_CHECK_INVARIANTS` turns these on, and so do the tests of the store and of sync:

- Each value that settling a row erases has a witness (`store/src/write/witnesses.rs`). The sieve's own erasures are not checked.
- No mark is inferred outside a horizon or over a hole.
- After a salvage or a merge in a fleet that has had a loss, no row is alive that the note of collected places names.

The store does not check that a new head's dependencies are covered, since only sync knows of releases.

## Seeds that replay

The damage of a simulated run deletes the newest table, and RocksDB's compaction threads decided what that had. So seed 230367 failed on a busy machine and passed on an idle one.
These runs now have no compaction at all, and the number of a replaced database comes from the seed too. `a_seed_with_salvages_replays_its_run` compares six pairs of runs.
The seeds that were pinned before run both with compaction and without.

Of about 1,000 new seeds, one failed ([WITNESS-4](bugs/witness-4-a-collected-row-came-back-under-a-new-dot.md)). They ran on code from before that fix. Another 160 passed after it.
