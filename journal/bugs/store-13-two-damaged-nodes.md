# STORE-13 and STORE-15: two nodes that were damaged at once waited for each other

**How it showed.** Both depots of a fleet had a damaged list of files. Each set its database aside and waited for the other's copy, refusing logins, although every row could be read.
An offline tablet with such damage waited in the same way until it met a peer.

**Cause.** Only an operator could choose to salvage with no copy, since nobody could tell whether that would lose rows.

**Fix.** The salvage now knows exactly what it cannot read (STORE-8). If that is nothing, and no peer has sent anything for 15 s, the node salvages by itself and restarts.
Nodes that could still work go back to their damaged databases (STORE-6).

**Tests.** `two_damaged_depots_wait_for_each_other`, `offline_tablet_gets_over_a_bad_footer`.

**Cost.** None.

**STORE-15, fixed later.** Two depots that had both lost blocks of rows were not mended without an operator, although between them they had every row. Neither could salvage by itself, since it would have shown
rows missing where it gave an error.

Now the one with the lower id salvages *on trial* (`net/src/fleet/mutual_mending.rs`): into a database that its next start throws away, and that only another mending depot may see. The other mends from that,
and fills its holes from its own damaged files (STORE-20). The first then mends from it. The first form of this let a tablet fetch the holes from the second depot before that had salvaged,
which now sends its tablets away meanwhile, and throws its copy away if it is restarted. A depot that still works sets its database aside if it fails to supply a mending one, so that the two meet in that state.
The tests are `two_depots_with_bad_blocks_never_mend_each_other`, `two_depots_mend_each_other_although_one_cannot_start`, `two_depots_mend_each_other_although_neither_can_start` and
`tablet_sees_no_holes_while_its_depots_mend_each_other`.

Both refuse logins meanwhile. If the other goes away, that lasts for up to 45 s where it was 15 s, and a peer that only claims to be mending can make it a minute, and a second for each MB of the database.
The greeting has two new refusals. Nothing counts as delivered to any node that is mending, also one that has no way back. Two damaged tablets with no depot still wait for one, or for an operator to run `siding salvage`. That is by design, as for any damaged node with no sound peer.

If the one that offers has lost heads, as with a file or a record of its log, its trial listed a loss of unknown rows, although the other may have had every row
([STORE-170](store-170-a-loss-that-was-mended-stays-listed.md)).
Attacks on this fix found STORE-130, 131, 132 and 134.

**Second reading (f5db9471).** The checks are stricter: no node may show part of the rows meanwhile, both must have salvaged, and nothing may stay listed. The old 30 s was only how long an expected failure waited.
But 300 s is looser than it need be. The four cases mend in 5 to 6 s, so a mending that works only after several attempts of 45 s would pass. The case prints the time, and does not check it.

They wait as long as at first again: for 150 looks at the nodes, which take 30 s on an idle machine and longer on a busy one. They also fail as soon as a node gives up a copy or an offer, or if a second offer is made.

**Second reading (2ee537f4).** That is stricter than before, and keeps every check. The four cases passed 15 of 15 runs each on overloaded cores, where the slowest mended in 12 s.

**Two tablets** took no logins for 30 s in a model-run test, and were whole once their depot was back. `two_damaged_tablets_wait_for_a_depot` is expected to fail.
