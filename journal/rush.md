# What a depot does first when 75 tablets return

**Problem.** At `8bd4d744`, two runs of `week-end --stall --seed 91` on eleven 8-core machines missed 52 s by far. Each machine of tablets had seven or eight, so about a core each.
The depot's rows were not checked in either run: it lost the snapshot that was held for that, the first time by restarting on a disk of 24 GB.

| | slowest tablet | fastest | depot shows all | floor | depot's CPU; until quiet | its commits' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| first | 102 s | 51.9 s | 88.7 s | 47.3 s | 638; 839 s | 33 ms |
| second | 85 s | 52.0 s | 94.2 s | 47.6 s | 621; 1,045 s | 47 ms |

Eight cores have 400 s in 50 s. In the first run the merges' threads took 38% of the depot's CPU, decoding and sending 21%, compaction 19% and the search for conflicts 10%.

## What the logs showed

| finding | evidence | change |
| --- | --- | --- |
| **Downlinks stood idle.** A batch is relayed once it is whole, and all 75 uploads took turns at the decoders, beside a merge on all cores. | The first large step was whole after 13 s and the last after 34, though each crosses in 5. One tablet merged nothing from 16 s to 22 s. | Frames are decoded by when they are due. That is when the mates' links will have carried the earlier batches of their scope (`apply/rush.rs`). |
| **The first merges were of parts of many crews.** They found few rows side by side, and their files slowed all later ones. | Five of them took 31 s for 2.4 GB. Whole crews then went at 3.7 GB in 31 s, though with no decoding beside them. | While frames queue for a decoder, a scope waits until all of it is here, or for 20 s. |
| **A depot's sessions ran on its two threads for packets.** The listener's task was started inside that runtime, by mistake. | `Driver::run` was in the profile of `packets`. | It is started outside. |
| **The depot gave up all of its relays** while it was still merging. | One line of the log, with no repair and no full disk. By reading, a merge with no heads counted as a repair, and an offer that is trimmed to nothing has none. We did not reproduce it. | A merge with no rows gives up nothing. |
| Relays had a 64th of the free disk. | It had 178 left of about 700. | A 16th. |
| Tablets cut the large step in two, since it is sized in the second second, when the link's rate seems half of what it is. | 4.27 MB up for each, against 3.99 in `return`. That is 3 s of floor. | A step's time rises with the square of the rate, up to 16 s. |
| The last relay could be a large one. | One tablet's last merge took 8 s. | The largest go first. |
| The search for conflicts gave up waiting for compaction after 120 s. | 83 s of CPU, a quarter of it in Bloom filters. After compaction one crew's takes 2 s. | It waits for 300 s. |
| A sender looked at its link every 4 ms. | Reasoned: 19,000 polls a second, each of all the connection's loops. | The pause grows to 100 ms. |

**None of these was timed by itself.** The only machine at hand had a load of 90 to 140 on 32 cores. On it, 18 tablets returned to a depot that had two shared cores, and every answer was right.
Their batches became whole one after the other, from 8 s to 33 s, and the depot made four merges.

## Options that lost

All were only reasoned about.

| option | why not |
| --- | --- |
| Relay a batch before it is decoded. | A malformed one would end the sessions of all its author's mates. |
| Hold merges back by the rows that are promised. | A promise costs its sender nothing, and a depot on a slow shared link would wait with idle cores. A queue at the decoders shows that the cores are in use, and needs no timer to end. |
| Give merges and compaction a lower priority. | They take locks that commits need. |
| Decode in the order in which batches began. | A crew whose machine is slow would have all of its batches last. |

## Why `return` costs the depot more than in 0.3.0

0.3.0 was not profiled, so this is a count of what it did not do. In one profile of 9.1 s, the week came as seven merges and not one. Their files set off a compaction of 1.5 s before the clock stopped.
The history and kept cells are 5% of a merge.

## The lab

A region's tablets wrote their weeks in turn, so that the record knew whose write wins. They now write at once, and only transactions that share a row take turns. Eight weeks take 145 s on eight cores.
Their timestamps are therefore interleaved, as a real crew's are, and figures from before `3e867812` are of a slightly different workload.
