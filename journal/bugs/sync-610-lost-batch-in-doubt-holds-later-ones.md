# SYNC-610: a batch that its depot had lost held all later ones back

**How it showed.** Seeds 467014 and 411059 of the crossed simulation. A tablet held a depot's batch back for a doubt, and the depot was then restored to before it. From the depot's next move on, the tablet applied nothing more.
A strict writer's copies then also stayed in doubt on its peers, since no sync with it ever ended.

**Cause.** The old batch names a position that no node has, so nobody clears it. Together with any later arrival from that scope it makes a new doubt, and the batches of both sides were blamed.
The search favoured each peer in turn, but these were one peer's.

**Fix.** If that finds nothing, each peer's newest batch and those that it covers are favoured (`Judge::shrink`). This only widens the search. What is applied must still bring no doubt.

**Test.** `a_batch_in_doubt_that_its_depot_has_lost_holds_no_later_one_back`.

**The rest.** The old batch stayed staged, where no operator would hear of it. It is now [passed back to a depot](../ending-waits.md), which asks for `siding.release` and then shows and lists it. The same test demands that.
