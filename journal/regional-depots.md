# Regional depots without a head office

**Problem.** Five functions were called `is_depot`, and no two agreed. Most meant "holds everything", so with the head office down no photograph had a keeper, `reached_depot()` stayed false, and no tablet could give a scope up.
Enquiries flooded every link: one reconnection cost 40 depots 18.8 MB. `NodeRole` now has the three roles, and code asks for a duty.

## Keepers

A keeper of some scopes could have had its own kind of custody. Instead it keeps whatever a cell in its scopes refers to, and holds all else as a tablet does. Three things had to change with that:

- **"Obsolete".** A keeper with no reference to a write that it has seen says that the write was overwritten. A regional one would have said so of a row that had been inserted anew in another scope, and the author would have freed the only copy.
- **Rows that have left.** Their old scope never hears that the photograph was replaced. A keeper there takes it if it is offered, so that no crew waits, but does not look for it, or it would list it as lost.
- **Keepers tell each other what they get**, and so never ask twice. A regional one may refuse a blob that it has, for a move that it has not heard of, so regional keepers do ask again.

## The mesh

Links between regional depots never rested, so each change of the global scope arrived from every other depot. The rule of [mesh.md](mesh.md) now asks that the way round has all the scopes that a link shares.
Links of regional depots outrank those of full ones. Otherwise two holders would have heard of each other's work through a head office that may be an hour behind.

## Enquiries

Depots ask nothing, a tablet asks only if some scope of its own has no connected depot, and an enquiry goes to the holders of its scopes. With no holder in reach it goes only to a depot that is connected to
one that this one is not, which in a full mesh is none.

| depots | 10 | 20 | 40 |
| --- | --- | --- | --- |
| Bytes between depots for one reconnection, in 0.3.0 | 332 kB | 2.4 MB | 18.8 MB |
| Now: in the five seconds or more of a reconnection and a commit | 11 kB | 25 kB | 31 kB |
| Now: in five idle seconds | 2 kB | 12 kB | 32 kB |

Those are single runs on a busy machine (`a_tablets_return_costs_the_backbone_the_same_however_many_depots_there_are`), and 0.3.0's were of a ring with two copies of each region.
The reconnection is lost in the idle traffic, which does grow, since each depot is connected to every other.

A commit of two scopes counted only once one peer had all of it, which without a depot of both meant the head office. Marks are now also kept for each scope.

## Half a transaction

A depot ignores a dependency in a scope that it lacks, so it applies half a transaction and passes that on in every later batch. Depots with both scopes hold all of those back.

| option | verdict |
| --- | --- |
| A regional depot holds back a *visitor's* batch that depends on the visitor's own scopes | Built. An unscoped half used to stop every batch to the visitor's home depots. Holding it costs nothing, since it comes from there with the rest. |
| A tablet follows, and uploads to, a depot that has all of its scopes | Built, and placement provides two such depots. |
| A depot names those that hold its batches back, and its tablets deliver there too, by a tunnel | Built (`detours.rs`). A tablet has the footprints that a depot lacks, so its own work overtakes the half. |
| Any depot holds back a half if some other has both scopes | Reasoned. While that other is down, crews would wait although both halves had a depot. |
| Depots overtake lane by lane | Rejected at first, since a depot has no footprints. [Built later](lane-ties.md). |
| The depot with both applies the half, and its statements wait | Reasoned. They would wait for a week. |

The visitor's rule first failed 4 of 36 seeds of the simulation. Other peers left out what the visitor's held batch had, and so waited behind it for good. An ordinary held batch is safe to count on,
because a peer whose snapshot covers it also brings what it waits for.
