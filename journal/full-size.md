# The main job at full size

**Question.** Do 75 tablets with a week each come back in 52 s, and if not, what do they wait for? At 44c84449 they took 278 and 293 s, and the depot's CPU for each row
was three times what any smaller run showed. Relays are now kept for late mates, which was aimed at that cliff, but the cliff has only ever appeared at full size.

One 32-core machine cannot answer it. The tablets alone need about 4,000 s of CPU, or 125 s of all its cores, so they would starve the depot and each other.
Eleven machines of 8 cores are the fewest that give the depot its own 8, and each tablet about one. They are also what the earlier runs had.

## At 8bd4d744, on eleven machines

`week-end --stall --seed 91`, twice from one kept set-up. Beforehand each machine compressed the same bytes on all cores, in 0.52 to 0.70 s, and an fsync took 0.14 to 0.38 ms at the median.
The depot's machine had 0.54 s and 0.21 ms. The first run was profiled, and the second logged at `debug`.

| | slowest tablet | fastest | depot has all | link floor | depot's CPU; until quiet | most CPU on a tablet | depot's commits, p99 | largest tablet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 102 s | 52 s | 89 s | 47 s | 638; 839 s | 97 s | 33 ms | 447 MB |
| second | 85 s | 52 s | 94 s | 48 s | 621; 1,045 s | 90 s | 47 ms | 418 MB |

**Neither run's rows were checked to the end.** In the first the depot, with 24 GB of disk for a database of 8, restarted to compact by levels, and so ended the snapshot that had stopped the clock.
In the second its process died four seconds into the check. We kept neither its last lines nor the kernel's, and do not know why.

The cliff is gone, but all eight of the depot's cores were busy throughout: 38% merged, 21% decoded and encoded, 19% compacted and 10% looked for conflicts.
A third of a tablet's CPU was compaction. The tablets' machines were full too, so one core each is too few to judge a tablet that is to have two.

## Further questions

1. With compaction put off and whole crews merged together, and two cores for each tablet, what is left? That takes twenty machines.
2. Does `monday` meet its times with all 3,040 nodes? On one machine 40 depots stall together at each change of the membership, and only cores of their own can tell starvation from a storm.
   The tablets need about 200 GB and 60 cores, so this takes the same twenty.

## At c3224de7, on twenty machines

The same test of CPU took 0.52 to 0.79 s, and an fsync 0.20 to 0.49 ms. The depot's machine had 0.59 s and 0.31 ms. One profiled run, with seed 92:

| slowest tablet | fastest | depot has all | link floor | depot's CPU; until quiet | most CPU on a tablet; until quiet | depot's commits, p99 | largest tablet |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 52.2 s | 43 s | 80 s | 47.3 s | 487; 724 s | 94; 105 s | 33 ms | 386 MB |

Every row was right, the depot's after a restart. **The tablets' gain cannot be divided between the code and their second core**, since both changed. The depot had the same eight.
It now [decodes first](rush.md), so its tablets no longer wait for its merges, but it still needs 22 µs a row before it shows everything, where 52 s leaves it 18. Only six of its cores were busy on average.
Until quiet, 39% merged, 22% decoded and served sessions, 21% compacted and 10% looked for conflicts.

A run with `--stragglers` gave no figures. The depot restarted for its small disk after three minutes, and that ended the lab's own committer. By then it had spent 880 s of CPU.
So on 24 GB of disk three of four runs ended in that restart, with a database of 8 to 9 GB and the lab's snapshot and kept copy holding old files. The next run needs a larger disk, or a committer that reconnects.

While the depot was loading, the other machines ran 15,507 new seeds of the simulation, at 9eb10fe4. 26 failed: 18 of 5,188 with urgent moves, 4 of 3,297 with other urgent work, and 4 of 7,022 crossed ones.
528 seeds on three cores had just passed. Urgent moves were taken out for it, and it led to STORE-610, SYNC-610, SYNC-901, PROM-312 and PROM-320.

## Monday at 62aefd32, on the same machines

The stalls on one machine did not carry over into missed times: one tablet of 3,000 was over its target. [The figures](../docs/benchmarks.md#monday-wide) are in the manual. The whole run took 17 minutes.
The first machine had no idle CPU for about 20 s at the peak. The cost for each node was not compared with that among ten depots. For that comparison, the run reported:

| | a depot's CPU | its backbone | a tablet's CPU | its radio |
| --- | --- | --- | --- | --- |
| the morning, 377 s | 177 s | 38.7 MB | 5.2 s | 1.2 MB |
| a minute afterwards | 19 s | 1.6 MB | 0.63 s | 60 kB |

The largest depot took 469 MB and the largest tablet 213. The head office spent 35 µs on each row, while its depots' machines also ran the simulation at the lowest priority.

That second sweep, at 190e3cf5, had 12,877 new seeds, of which 9 failed: 2 of 2,975 with urgent work among moves, 1 of 3,534 with other urgent work, and 6 of 6,368 crossed ones.
