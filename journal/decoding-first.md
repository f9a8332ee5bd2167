# A weak tablet decodes before it merges

**Problem.** On half a core, a merge's threads left the decoder too little to keep up with the link. When a merge ended, only one mate's week had arrived, so a tablet that was far behind still made six or seven large merges.

**Answer.** Frames go first while they are starved, no merge begins while they take all the time, a merge takes all that waits, and packets are read several at a time (`net/src/precedence.rs`, `gathering.rs`).
That takes a sixth off a tablet's CPU on half a core, and a fifth on a quarter. **It does not reach 10 µs a row**, nor the link's speed. [What is left](#what-stands-in-the-way) is mostly the merge.

**Method.** `week-end --weak --tablets 80 --regions 1 --table-scale 0.05 --seed 11`: one crew with whole weeks, with `--stall` on half a core. Old and new tablets shared each run, and each saw two cores. All were incremental builds,
on five cores of a machine with a load of 60 to 130, where a row cost the old program 20 µs and not 16. So CPU times can be compared within a run, and seconds only in the two runs that left the tablets their shares.
The tablet that also commits is left out. Each line is one run, and all have one seed.

## Each change

| CPU until visible, s | without | with | large merges |
| --- | --- | --- | --- |
| A merge pauses during starved frames | 39.6 to 44.8 | 34.8 to 38.3 | 6, and then 3 |
| Compaction is put off from the first starved frame | 1.5 of compaction, on two of three tablets | 0.1 at most, on six | |
| A portion takes all that waits | 22.5 to 23.0 of merging, where a batch was left over | 20.3 to 20.5, where none was | 4, and then 3 |
| Packets are gathered for 10 ms | 2.3 on their thread, in 17,000 runs | 1.05, in 6,000 | |

| the first three, and no merge while behind | CPU before | after | shows all before, s | after | large merges |
| --- | --- | --- | --- | --- | --- |
| Half a core | 40.5; 43.3 | 35.9; 36.1 | 84; 88 | **77; 79** | 5 or 6, and then 3 |
| A quarter | 40.0 to 41.4 | 31.4 to 32.8 | 160 to 166 | **127 to 133** | 5 or 6, and then 1 |

Holding merges back was not timed by itself. On a quarter it is what makes one merge of three, and [the next table](#what-one-more-merge-costs) says what that is worth.
With `--hotspots`, each tablet made one merge, the largest took 288 MB, and uploads ended at 25 s. One pair of mates began a second round, which brought a week twice. An earlier study had 495 MB, 38 s and 7 to 10 challenges.
So a further rule that no merge begins before the tablet's upload has ended was not needed. It would also have kept a slow link's steps from showing.

With all the changes, and others of that day, a whole crew on half a core took 74 to 79 s and 31 to 35 s of CPU, with every row right. The largest tablet took 265 MB, and the slowest small commit 103 ms.
Compaction and packing took under 0.1 s before a tablet showed all. Both can still begin if no frame comes and nothing is merged for 3 s, as when a depot dies, and that was not measured.
`windows --scale 0.12` took 28.8 s against 29.0, and its urgent transactions were within 0.2 s of the old ones or faster. It was too short to have an outage.

## What one more merge costs

| positions in a tablet's last merge | 259,000 | 603,000 | 1,191,000 | 1,484,000 |
| --- | --- | --- | --- | --- |
| Its CPU, s, as half of its time | 4.4 | 7 | 10 | 12 |

That is 6 µs a position and 3 s a merge, for looking up and rewriting the busy rows again. With small tables those are busier than they should be, and with whole ones the look-ups cost more.

- **While the download leaves CPU over, merging at once is best.** Reasoned from those figures, half a core has 7 s over. Three merges then leave 14.5 s for after the last byte, two leave 16 to 18, and one 19.5.
- **When it leaves none, a merge that begins gets nowhere** and only makes one more. So none begins while the gaps between frames are under a quarter of their time. That waited for 60 s at first, and one tablet's patience ended just before its last frame.
- **A portion could leave batches behind.** Once one scope had filled it, the depot's own few commits in another were left out, and with them all later steps of that connection. Taking turns is for depots.

## How a tablet knows that it is starved

| option | verdict |
| --- | --- |
| Pause whenever a frame is decoded | Reasoned. On a fast link the decoder never rests, so a tablet's second core would stand idle. |
| Pause when the next frame has come already | Reasoned. The same, and the last frame is then late by the stream's window. |
| A lower priority for merges | They take locks that commits need, and it does nothing under a quota. |
| **A frame's CPU time over its whole time** | Chosen. Under two thirds, something else has the core. |

It cannot tell a quota from other programs. Against those, a paused tablet has one thread where it had three, and so gets less of the machine. With eight tablets and a depot on five cores, the new ones took 15% less CPU and just as long.

## What stands in the way

| one tablet, before packets were gathered | s of 38 |
| --- | --- |
| Merging | 20.5 |
| The coder's walk, which [has been tuned](wire-cpu.md) and is fixed by the format | 4.4 |
| Making cells, checking them, and encoding them as records | 1.6 |
| Sorting and spilling those | 1.6 |
| The decoder's other work, mostly in the kernel | 1.0 |
| Reading and encoding its own week | 3.0 |
| Packets and sessions | 2.3 |
| Compaction | 1.5 |
| The lab's own queries, and threads that its pauses wake | 2 |

Half a core has 22 s while the link runs, and all but the merge now takes 14 of them.

## Wrong guesses, and what was not built

- **A starved tablet should merge on one thread.** With merges paused, tablets that saw one, two and five cores all took 21.8 to 23.0 s for four merges.
- **Records straight from the coder's slots**, with no `Document`, could save about 1 s, or 3%. It would be a second copy of every check of an item and of the record's encoder, so it was only counted.
- **A cheaper coder** needs a new level, and relays that are encoded again for earlier releases. A third of the walk would be 4%.
- **Reading a stream only once much has come** would spare the sessions' thread alone. The cost was the packets' thread waking, at 130 µs a time on this machine.
