# The work that followed 0.4.0

CI refused it, and its own commits were lost. It stands whole in `efcf2445`. The commit "Take out the speed work and the column that followed 0.4.0" removes these, which other pages of the journal still describe:

- shared sets of scopes and a waker for each loop ([growth](growth.md)), the thread for commits ([small commits](small-commits.md)) and neighbouring locks ([COPY](copy.md));
- all of [cost-of-many-moves.md](cost-of-many-moves.md) and [return.md](return.md);
- quicker parcels ([urgent](urgent.md)), fewer challenges ([pools](pools.md)), relays without cuts, and the column `siding.collection.kept`.

[The merge's passes](merge-passes.md) and [the swamped depot](swamped.md) stay, as the fix of LEFT-25. They have not been timed without the rest.

**Formats.** That work had changed formats without new numbers, so an independent model-run test of upgrades found that it could not sync with 0.4.0 and did not say why (TOOLS-1). The greeting now has version 7.
We first raised the frames' version too. That would have dropped 0.4.0's staged batches, and was undone.

**Tests.** The first held batch that we saved with 0.4.0 lacked its last row, presumably a small step that was only in memory (UPGRADE-20). It is now written in one transaction.
LEDGER-11's case passed once on a busy machine with nothing fixed, so it runs by hand. Neither change has had a second model.
The refused work's changes to the checkers have had none either.

The saved fleet of 0.4.0 has no archived lost update. TOOLS-5's case covers those, with that release's binary.
CI's fault run passed 43 times of 44 before the fix of FLAKY-4, and has not been counted since. Seed 9200235 of the urgent simulation passes without having been traced.
[The independent tests](independent-tests.md) have a page of their own.
