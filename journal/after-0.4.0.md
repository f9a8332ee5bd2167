# The work that followed 0.4.0

CI refused it, and its own commits were lost. It stands whole in `efcf2445`. The commit "Take out the speed work and the column that followed 0.4.0" removes these, which other pages of the journal still describe:

- shared sets of scopes and a waker for each loop ([growth](growth.md)), the thread for commits ([small commits](small-commits.md)) and neighbouring locks ([COPY](copy.md));
- all of [cost-of-many-moves.md](cost-of-many-moves.md) and [return.md](return.md);
- quicker parcels ([urgent](urgent.md)), fewer challenges ([pools](pools.md)), relays without cuts, and the column `siding.collection.kept`.

[The merge's passes](merge-passes.md) and [the swamped depot](swamped.md) stay, as the fix of LEFT-25. They have not been timed without the rest.

**Formats.** That work had changed formats without new numbers, so an independent model-run test of upgrades found that it could not sync with 0.4.0 and did not say why (TOOLS-1). The greeting now has version 7.
We first raised the frames' version too. That would have dropped 0.4.0's staged batches, and was undone.
**UPGRADE-400 is open, found by reading, and has no test:** the archive of lost updates now reads only facts, and not the `Upheld` and `Stale` cells of 0.4.0. The saved fleet has no archived entry yet.

**Tests.** The first held batch that we saved with 0.4.0 lacked its last row, presumably a small step that was only in memory (UPGRADE-20). It is now written in one transaction.
LEDGER-11's case passed once on a busy machine with nothing fixed, so it runs by hand. Neither change has had a second reader.
`tablet_whose_depot_is_dead_calls_an_advertised_one_until_it_is_back` failed once under load: the stand-in that the tablet had just left was listed with "the connection was closed".

**Independent tests.** The first wave was cut short. It found TOOLS-1, and three recorded loads showed nothing new. Clients were not tested.
Its leads are that `reached_depot(n)` turns true for a lost commit once a restored tablet reuses the number, that a backup of a paused node restores paused, and that the export does not pin `array_nulls` or `xmloption`.

## Fixes that are in the history, and not in the tree

Merging these commits again does nothing. Pick them, or apply their difference from the main line that they began at. None has had an independent test.

| last commit | bugs | state |
| --- | --- | --- |
| 2eeb284f | REGION-1, 5, 12, half of 9, SUSPECT-1, 2, LEDGER-14 | Their cases pass. |
| a401c5dc | QUERY-1, OPS-7, FIELD-2, 5, MERGE-4, 7, 9, 16, 19, 24, 25 | Their cases pass. |
| 708af4c8 | UPGRADE-20, WAITS-2 to 6, REGION-2, 3 | Their cases pass. Most of the simulation has not run, one changed test needs a second reader, and the fix of WAITS-4 may revive deleted rows. |
| 01493d49 | LEDGER-12 | Its case still fails. |
| 4930c1fb | RESYNC-1 to 8, 13, LEDGER-5, 15, LIMIT-14 | A draft that does not compile. |
| bdd96fe8 | LEDGER-1, 2, 8, MERGE-1, 10 | A draft that does not compile. |
