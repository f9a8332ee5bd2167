# What a second depot cost

**Problem.** One crew took 104 to 126 s in `failover --week --weak`, against about 70 s with one depot, and each row cost a tablet 23 to 30 µs in place of 16.
At full size 0.7.0 took 100 s. Tablets uploaded 520 MB where one copy is 320, and one was sent 35.7 MB where it was owed 29.5.

The runs here are `failover --week --weak --tablets 80 --regions 1 --table-scale 0.05 --seed 701`, once each, on six cores of a machine whose load was 75 to 105 on 32. So the counts mean more than the seconds.

## Why a row cost more

We expected rows that were decoded twice, work that was lost at the death, or audits. Counting showed none of that.

| each tablet, of 2.75M positions owed | decoded | merged | encoded, of its own 393,000 |
| --- | --- | --- | --- |
| Most of the crew uploads to the survivor | 2.75M | 2.75M | 393,000 |
| Most of it uploads to the depot that dies | 2.75 to 2.80M | at most 2.80M | 393,000 to 541,000 |

In a run where half of the tablets called only the survivor, the two halves cost the same. And `week-end` cost 25 µs on that machine too, when its tablets were not pinned.

**The cause was the lab.** It pins a tablet to two cores that no depot has, and did not pin it at all if there were none. Those figures were taken on 16 cores, where one depot leaves eight and two leave none.
So the tablets of `failover` took 16 threads. Their merges starved the decoder, and took a week at a time. With half of a crew told that it had 2 cores and half that it had 16:

| in one run | CPU until visible, s | merges | shows all, s |
| --- | --- | --- | --- |
| 2 cores | 40.4 to 41.5 | 7 to 9 | 84 to 87 |
| 16 cores | 51.5 to 53.3 | 13 to 16 | 107 to 111 |

The lab now always pins a tablet. At full size the tablets were pinned, and still took 18 to 26 µs. There they encoded their weeks again, which one crew hardly shows, since its backbone is nearly idle.

## The backbone

A connection staged one frame at a time, so 37 tablets' weeks took one core of the other depot for over half a minute. What had not crossed at the death was uploaded again.

| option | verdict |
| --- | --- |
| Decode chunks ahead, and stage them in order | Reasoned. Staging is a large part of the work and stays in one thread, and decoded rows take much memory. |
| Write the frames to their file, and check them later | Reasoned. It needs a second way to read a staging file, for the same gain. |
| **Take passed-on batches out of the stream's order** | Chosen (`session/diversion.rs`). They name their own conditions, so the protocol is unchanged. |

The first version let 32 MB wait for each connection. But a frame that has arrived is safe from the sender's death whether or not it is decoded, and offers are trimmed by it.
So the room is now a sixteenth of the cache, and those frames yield to tablets' own.

A relay that the first depot had merged before the backbone was free went as a step of its backlog, which the other cannot keep as a relay. It is now passed on before that backlog is offered.

## Relays that were passed over

- **The tablet's own writes.** The second depot gets them over the backbone, and cannot tell that the tablet has them. It then sent everything in one piece, as for a restored tablet.
  It now offers steps, and falls back only if the tablet takes any of its own writes. A trial did that for every batch. But a restored tablet learns from its first batch that it is old, and a promise cannot say so.
  So a first batch with such writes still goes whole, and writes that came after the comparison are left to the second.
- **What a relay rests on came from the other depot.** Only the steps that had been sent counted. A step with no rows now names the rest as conditions.
- **No cut lay between a relay's arrival and its merge.** A relay waited for the first cut after its footing, and any local write moves the sequence past the last one. Large steps reach the second depot after it has merged the lead-ins, so
  that cut was their own merge, and the survivor read 2.0M positions from its store in one run. Taking the footing at the arrival was not enough. A relay that was passed on now also has its footing as the last cut and the heads that have moved since.
  At first every relay had. That sent the four seeds of `the_thiefs_forgeries_meet_real_rows` down paths on which forgeries met 16 rows, where it asks for 20. A tablet's own steps rest on its promise and seldom need it, so we left those as they were.

## A round trip for each relay

A tablet with two depots is offered each early relay, and answers only once it has decoded all before it. Two connections hide that from each other, but a survivor is alone.

| option | verdict |
| --- | --- |
| The tablet says that it is alone once a depot is lost | Reasoned. That takes a new round, which breaks off what is arriving, and early relays would not go on from the dead depot's. |
| Send several relays as one batch | Reasoned. Nothing could be merged until its end. |
| **Promise those that are ready, and send each as a step** | Chosen (`session/convoy.rs`). In a test, a week takes 2 round trips in place of 14. It needs level 2, since a promise could not be marked as relayed. |

## Smaller causes

- A tablet challenged a live depot whenever a frame took it about 3 s to decode ([TWIN-1](bugs/TWIN-1-a-busy-tablet-challenged-a-live-depot.md)).
- A crew uploads to one depot, by lot. A tablet that had yet to learn who was at an address did not wait for that greeting, and two of eight went to the other depot.
- A tablet's link to its second depot rests once the two have synced. When the first depot died, it began to follow again only after its last batch was applied. One tablet's link stood idle for 25 s behind a merge. It now waits only until that batch has arrived.
- An offer was trimmed by a promise even where the steps that had arrived covered it. So a depot's offer back counted on a tablet's whole upload, and a pause of 4 s in that opened a new round on the backbone. What has arrived now goes first.

## Result

| one crew, which mostly uploads to the depot that dies | positions from the survivor's store | the most that a tablet encoded | tablets' challenges | MB down to one tablet, at most |
| --- | --- | --- | --- | --- |
| Before | 1,434,000 | 541,000 | 1 | |
| With the backbone's changes, convoys, and the first two causes of relays that were passed over | 1,993,000 | 409,000 | 8 | 33.5 |
| With the last cut as a footing, and TWIN-1 fixed | 4,000 | 394,000 | 0 | 27.4 |

The second row was worse than the first. Its depots were starved, so the death came at 53 s, and its tablets took two threads, so their frames were slower to decode. That is how the last two causes were found.
The third run also had [decoding first](decoding-first.md), and its rows were checked. Its slowest tablet took 104 s, with ten nodes on six busy cores, so it says nothing of the target.

At full size, the changes of the second row and decoding first together ended the uploads at 17 to 18 s in place of 30 to 61, with 341 MB up. The slowest tablet took 91 s against 96, and tablets then computed for 94% of the time.

The changes of the second row were not measured apart, and the last two of the smaller causes were not timed. Each has a test of its counts in `second_depot.rs`, but for the wait for a greeting.

## What is left

- If a tablet lacks a small commit that came after the last cut, the relays behind it come from the store. Only the cut of their own merge has that commit.
- A relay that has rows of several tablets is sent to none of them. Such a one comes from a second upload, or from a crew that has met.
- A tablet that is short of CPU can have 2 MB of a dead depot's frames waiting unread when the other takes over. Those are sent again.
