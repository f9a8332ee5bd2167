# SYNC-40: of three nodes with one name, a live one was taken for replaced

**How it showed.** With a depot and two tablets of one name, as on one host with no `--name`, `reached_depot()` was false for good. That came
with the fix of [PROM-3](prom-3-reached-depot-wrongly-true.md), which stopped counting replaced depots. And in fault seed 990016 a scope's
tombstones were never collected: the depots waited for the second of a tablet's three keys, which was gone.

**Cause.** A key counts as replaced if a namesake has heard of it and it has not heard of that namesake. But nodes stop stating what they have
heard once their name is known to be shared. So the depot never spoke of the third node. In the fault run the third key said nothing, the first had
heard of it, and so the *newest* key passed for replaced.

**Fix.** A depot always states its namesakes. Under a shared name, the silence of the key that joined later proves nothing.

**Tests.** The cases `reached_depot_counts_a_depot_whose_name_tablets_share` and `collection_passes_over_the_second_of_three_namesakes`.

**Cost.** A depot writes one cell for each node that has its name.

**How it ended.** A node stated at most 64 namesakes, so a depot with more still counted as replaced. That limit bounds the look-ups that a stolen tablet can cause, and now holds only for tablets
(`most_namesakes` in `members/src/roster.rs`). `reached_depot_counts_a_depot_with_over_64_namesakes` passes unchanged, and is run by hand.
