# SYNC-921: a mate keeps a batch that no depot will ask for

**How it shows.** In seed 814139 of `moves_late_scoping_restores_and_salvage_hold_when_crossed`, at `190e3cf5`, a tablet of B reaches a depot only through a mate of A and B. After the heal and a release on both depots,
each still holds the other's batch. The tablet's work is not delivered, and one of its tables stays in doubt, which on a real node fails its readers with `55P03`. No check found a tear, and the run ends before the nodes are all compared.

**Cause.** The trace shows this much.

1. A depot wrote transaction 49 in A, B and C. Only the tablet got its part, and the depot was then restored to before it.
2. The tablet salvaged. It now has both rows that have come from C and heads that name the lost position of C, so it is in doubt.
3. The mate has a row from C too, and holds the tablet's batch for that position.
4. The depots release the lost position of A, of which the mate has told them. They never release that of C.

The rest is reasoned from the code. `Judge::wants` names only scopes that the node holds, so no depot hears of C's position. `Passer::doubted_spans` would pass the batch on, but leaves out one that `is_one_part`,
since a depot asks for that once it has the other part. Here the other part is lost, so none asks. A direct link to a full depot, and `siding.release` there, should end the wait.

[PROM-503](prom-503-mates-wait-for-each-other.md) looks the same from outside, and has another cause.

**Fix.** Such a batch is passed on too, to a depot that holds the other part's scope. That depot holds it back and awaits the position itself. So `siding.release` reaches it, and the depot writes the clearance.

**The rest.** A depot that lacked the scope was still not sent it. It would have applied the part, and its statements would have failed for as long as the rest was away.
Now a tablet [offers all that it holds](../ending-waits.md). A regional depot holds such a part back too, if tablets have only passed it on (`is_of_a_stray_part` in `sync/src/apply/doubts.rs`), and takes it to a full depot.

**Cost.** One more transfer of a held batch on each link of the way, unless the next node has it or is getting it. That counts towards a tablet's daily quota.

**Tests.** `a_depot_releases_a_part_that_only_a_doubt_waits_for` and `a_release_reaches_a_part_behind_a_mate_whose_depot_lacks_the_lost_scope`.
