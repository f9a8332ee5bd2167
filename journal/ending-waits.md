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

## What we did not build

Tablets do not pass on all that they hold. By reasoning, a tablet that holds a mate's week for two seconds would upload it again over a poor link. Regional depots do, to the full depots.
Nor does a tablet merge a depot's batch in doubt. SYNC-500, 610, 902 and 921 therefore stay as they were.
