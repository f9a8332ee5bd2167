# The office's view of the fleet

## The problem

A buyer asked which 20 tablets had not delivered since Friday, and found only `last_seen_at`. A tablet that owed a 2 MB photograph was "in sync" on its depot's page.
There was also no list of invites, no way to cancel one, and no record of who had changed the schema or revoked a node.

## `delivered_through`

**The rule: a node vouches only for its own disk.** It probes a peer, and once it has applied what the answer names, it has the peer's work up to the probe, and
whatever the peer had vouched for before. So a held batch needs no case of its own, and neither does a restore of another depot. A node's own restore changes its incarnation, which empties its marks.

| option | why it lost |
| --- | --- |
| The tablet tells the time of its oldest undelivered commit | 0.6.0 tells none, and it would be by the tablet's clock. |
| The depot that it calls tells the office, as with `last_seen_at` | A restore of that depot makes the office's time false, and every way of taking it back races with the gossip. |
| A mark carries the tablet's heads, and the office waits for those | A tablet has a lane for each scope and run, so the cost grows with the fleet's age. |
| Rows, so that sync orders them | In the global scope each of 3,000 tablets would get all of them. Regional depots have no other scope in common with the office. |
| The start of the round whose first batch is applied | A tablet that stays connected has one round for days. |
| The question of `wait_for_sync` | It is never answered while the tablet is too old, has a full disk or holds a batch back, although it delivers. |

A probe is that same question with no batch named and a ticket of its own, so 0.6.0 answers it unchanged.

**No clock is compared.** An answer has each mark's age and how long the question waited, and the asker counts from when it asked. Each hop therefore loses half a round trip, and never gains.
Ages are by a clock that adds every step back to the wall clock. Times corrected by the measured skew would have been less code, but the skew's error goes either way.

**A step back while a node is stopped** at first showed only as far as it exceeded the stop, and a regional depot passed the error on to an office whose clock was right.

| option | verdict |
| --- | --- |
| Forget the marks at each start | Right, but a fleet's only depot would then list every absent crew as never having delivered. |
| The machine's uptime | Exact within one boot, and chosen for that. |
| The skew that the greeting measures | It errs either way, and misses a peer that was set back too while it ran. |
| Ask each peer for its clock that never goes back, and date the marks by the first that is met again | Chosen for a reboot. It takes both ends of the round trip, so it can only make a mark earlier. |

What is left needs both machines off and both clocks set back. Their disks and clocks are then exactly those of a shorter stop.

**The cost is flat because the asker sets the pace**: 50 ms for each mark of 40 bytes or so. The marks that have moved furthest go first. That is the bound by construction, and no fleet of 3,000 was run.
A mark that is told causes a probe which marks nobody else, or depots in a ring would wake each other for ever.

**Attachments are checked at the end, on the full depot.** It lists those of the tablet that it lacks when a mark of rows comes, and waits for just those. "It lacks none" would never be true of a tablet that keeps taking photographs.
A depot with a limit has no such list, and takes a keeper's word. That is the one mark that is not about its own disk. It first dropped them when it met a depot that was restored, which left them too late after a restore that it missed.
To remember each keeper's incarnation would still have been wrong until they met. So that word now belongs to the connection, ends with it, and is neither saved nor passed on.

An attachment that is listed as lost no longer holds the time up. Otherwise one damaged file would keep a tablet on the list for good, with nothing that an operator could do.

The random run passed five seeds. One fixed case failed at first: the office gave a time for a tablet whose second depot was stopped. The office did have the row, which had found another way,
so the case now cuts that depot off instead. What the probes cost a resync has not been measured, and they are not in the simulation.

## Invites

A cancellation is the cell that revokes an invite. 0.6.0 heeds that and passes it on, also as a notice, so it needs no feature. A cell of its own would have given a better message, and 0.6.0 would have ignored it.
An invite's row did not have its scopes, so they are now one more signed cell, which tablets get too. Regional depots have no other scope from which to read it.

## Events

Every depot must have them, and no tablet.

| option | why it lost |
| --- | --- |
| Rows in the global scope | Tablets pay, and a stolen one could delete them. The signed tables are all taken. |
| Rows in the depots' scope | Regional depots can neither read nor write it, and they revoke and reassign. |
| A scope for all depots | 0.6.0 would disagree about who holds it, so it would be a feature. |
| A numbered log for each run | Transactions would have to be numbered in the order of their commits. |

So they are local records under their hashes, committed with their change, and depots compare sums by stretches of time. They are not signed: a stolen depot can add one under any name, but alter none.
One place sees every statement (`Runner::define`), one every rule (`changing_schema`), and `recording` wraps the calls that commit by themselves.
Turning row-level security on changes no definition, and was missed until a case listed it.

At first those calls saved their event in a second commit, and a kill between the two lost it. Now it rides in the membership's own commit (`members/src/riders.rs`).
Saving it first would have listed changes that were never made. An argument for each of ten calls would have let an eleventh forget it, so the rider belongs to the calling thread.
`siding.set_depot_retention` had no event at all. `siding.release` gives up attachments after its commit, so a kill can leave its event with that part undone.

## A depot that is cut off, and a clock that is behind

Both had cases that were expected to fail (PEER-4 and PEER-3).

A depot that has had no other depot for 20 s tells its tablets. `wait_for_sync` keeps its meaning, since a crew beside such a depot has delivered. Two depots that are cut off together do not notice.

A tablet's own heads have the time of its last write, so the check stores nothing new. Comparing with only the very last write would have ended the warning at the first write under the wrong clock.
With the latest of all, one write under a clock that was ahead would have warned for years, so a depot that agrees with the clock excuses the writes so far.
