# Placing copies of scopes

**Problem.** When a regional depot died, its scopes stayed on one copy. Nothing said so, and no survivor could take them over, since a depot grants only what it holds.
The cure has to work in a partition and with the head office down, so it cannot have a leader or a quorum. Only the chosen options were built.

## Who says what a depot holds

| option | against it |
| --- | --- |
| The head office calls `set_scopes` | It may be down. |
| Every node computes every depot's scopes from the roster | A tablet would need the whole roster to judge one peer. And what a depot *once* held, which its old writes rest on, would depend on the history of marks that each node happened to see. |
| **Each depot computes its own scopes, and states them** | Chosen. One look-up gives a member's scopes, as before. It adds no trust, since a node that may invite could already write any terms. |

The statement is overwritten, so a depot that flaps adds nothing to the roster. A depot that is restored from an old disk could then overwrite the record of a scope that it has written in, and new nodes
would refuse those rows. So the first placing of each scope is also an ordinary statement, which stays.

## The plan

Plain rendezvous hashing was not tried, since it leaves 10 ± 3 further scopes on each of 40 depots and none at all on some of four. The plan takes the hash only among depots that are not over their share.
That is even to within one scope, but a change can cascade. It is computed twice, with all depots and then without the absent ones, so an absence moves only what was lost.

Of 800 copies on 40 depots (`a_new_depot_or_scope_moves_few_copies`):

| change | copies that move | the least possible |
| --- | --- | --- |
| A depot is absent | 20 | 20 |
| A depot joins with no scopes of its own | 68 | 19 |
| A depot joins with 10 new scopes | 29 | 10 |
| One new scope | 8 | 0 |

A plan that started from the present placement would move less. But its inputs would change as it acted, and two depots could chase each other. The pure one cannot.

A dead depot's load spreads over many others, so each depot shares some scope with about half of the fleet, and those links cannot rest. A change of the global scope then arrives over all of them.
Hashing by a scope's own depot would give each depot one partner, which would take all of its tablets when it died. We chose the spread. Following a link scope by scope would give both.

## Absence

| option | against it |
| --- | --- |
| Heartbeats in the roster | Every tablet would be sent them. |
| The gossip of last sightings | It is up to five minutes old, and compares clocks. |
| **Each depot tells the others whom it is connected to** | Chosen. It sees two hops, so it misses only depots that it has had in sight. |

A mark names the depot's count of returns, and the depot answers with a greater one. One that answers from out of sight gets four times as long before the next mark.
At first such a depot was simply forgotten, but one that returned and died at once could then be forgotten by all.

Two depots that are cut off from 38 would mark them all, and on their return everybody would briefly try to hold everything. So a depot marks none while it misses more than it sees,
and a mark counts for nothing on a depot that has its subject in sight.

## Dropping

A statement that a copy is complete can be stale, so it only decides when a depot stops *serving* a scope. Deleting takes a hand-over to as many complete depots as the policy asks for, each in a round that
still stands (`takeovers.rs`). A depot that is giving a scope up neither takes it over nor is complete in it, so two cannot drop on each other's word. Attachments need no third rule: outside its scopes a
depot holds them as a tablet does, until two keepers have signed.

`complete` first meant that a complete depot's first batch was applied. That depot's statement can overtake its rows by way of the tree, so it now takes a question that is asked after the statement was seen.

## Checks

`simulation/placement.rs` runs the real `Placer` on four regional depots, with its statements as rows, and with deaths, partitions, old and empty disks, moves and photographs.
`no_work_is_lost_or_torn_while_depots_fail_under_load` does the like on 14 real nodes.

With both guards of a drop switched off, the first form of that simulation passed all 15 seeds: its depots came back connected to everybody, and caught up before anything was dropped. Now one returns with a single link,
and at least 5 of 24 seeds fail without the guards. Either guard alone passes them all, so only the pair is tested.
