# Bringing held work to a full depot

A review of 0.4.0 found that the simulation hid stalls. It healed into nearly a star, released up to twelve times, and stopped looking for tears at the first release.
The review proposed that every node pass on whatever it holds, to every neighbour.

## The stricter simulation

All kinds of run now go on checking, after a release, each transaction that the releasing depot had whole. Causes and merge policies are still not checked then.

A new kind (`simulation/chained.rs`) heals into a random tree with long chains. It allows no release unless a disk was lost, and no node may have a position that a release gives up.
Its first form failed 8 of 480 seeds.

| seeds | cause | what changed |
| --- | --- | --- |
| 1060, 1317, 1320 | Another full depot held the batch, and asked for the release itself. | The run releases there too. |
| 5, 1058 | The first release let a batch on that awaited a further position of the same writer. | The run may release three times. One should be enough, and is not. |
| 1289 | A hidden scope that is given back must first go to a depot. | The run gives that node one. |
| 1180 | The release gave up positions that were staged two hops away. | A want says how far its lane is staged, and a full depot fetches that. |
| 1345 | The same, and a batch rested on one from a regional depot that had since been restored. No batch went back to its sender. | It does once the sender has shown that it lacks it. |

For 1180 we first had the release take the want's word for how far the lane survives. A stolen tablet could then have made every release void, and to believe only depots missed seed 1345.

## Tablets too

At first only regional depots passed on all that they held. By reasoning, a tablet that held a mate's week for two seconds would have uploaded it again over a poor link.
So tablets kept several filters that guessed which batch a depot needed, and [SYNC-921](bugs/sync-921-a-batch-that-nobody-will-ask-for.md) and [SYNC-610](bugs/sync-610-lost-batch-in-doubt-holds-later-ones.md) were wrong guesses.

[WAITS-6](bugs/waits-6-dropping-a-scope-discarded-held-batches.md) needed a receipt for a batch that is passed on, and the same two messages answer that objection. The holder names its heads, and the peer says which it lacks.
It does not lack what another node is sending. With that, every held batch is offered towards a full depot, and the filters by the kind of wait, by the sender's distance and by the depot's scopes are gone.

| option | verdict |
| --- | --- |
| Offer to every neighbour, as the review proposed | Reasoned. A depot with fewer scopes applies a half that it is passed, and then holds others up ([SYNC-500](bugs/sync-500-a-half-stops-a-scope-between-depots.md)). So a regional depot offers only to those with all of its scopes, or those of the doubt. |
| Announce held lanes as wants, and let a full depot fetch them | Reasoned. Its want comes back through every mate, and each would be sent the batch. |
| Offer a depot's batch to all depots | Reasoned. A batch goes whole, so a tablet would upload a first copy to a depot that lacked one commit of it. While its maker is in reach, only that is asked. |

A release now reaches, in each of its lanes, as far as any batch is known to wait. The chained runs release once on each full depot that asks, and no longer three times.
It does not reach the writer's other lanes, which may only be late.

New seeds then found two stalls, which the code before this change has too. In both, a depot's only way to a full one is through a lesser node.

| seed | cause | what changed |
| --- | --- | --- |
| 60000846 | A tablet held the batch of a regional depot that was in doubt, and offered it only to that depot. | It offers such a batch to its other depots too. |
| 60000480 | A node with a hidden scope fetched none of it from a regional depot, which held its batch back and had what the full depot awaited. | It carries awaited rows from a regional depot, as from a tablet. |

## What we did not build

A tablet does not merge a depot's batch in doubt.
