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

The stalls on one machine did not carry over into missed times: one tablet of 3,000 was over its target. [The figures](benchmark-runs.md#monday-wide) are on another page. The whole run took 17 minutes.
The first machine had no idle CPU for about 20 s at the peak. The cost for each node was not compared with that among ten depots. For that comparison, the run reported:

| | a depot's CPU | its backbone | a tablet's CPU | its radio |
| --- | --- | --- | --- | --- |
| the morning, 377 s | 177 s | 38.7 MB | 5.2 s | 1.2 MB |
| a minute afterwards | 19 s | 1.6 MB | 0.63 s | 60 kB |

The largest depot took 469 MB and the largest tablet 213. The head office spent 35 µs on each row, while its depots' machines also ran the simulation at the lowest priority.

That second sweep, at 190e3cf5, had 12,877 new seeds, of which 9 failed: 2 of 2,975 with urgent work among moves, 1 of 3,534 with other urgent work, and 6 of 6,368 crossed ones.

## The last questions before 0.4.0

1. How does the release compare with 44c84449 when both have two cores for each tablet, and what do stragglers, hotspots and a dead depot cost at full size? That takes the same twenty machines.
   A twenty-first holds the other release's depot, and the second depot of `failover`, since no disk there has room for two.
2. Can regional depots take whole weeks (`monday`, deep), and is a node's cost the same among 10 depots and 40? Neither fits on one machine, for the reasons above.

### The release against 44c84449

The test of CPU took 0.49 to 0.64 s at first and 0.50 to 0.76 s later, and an fsync 0.18 to 0.62 ms. The new depot's machine had 0.59 and 0.55 s, and the old one's 0.57 and 0.54.
These are all the runs of `week-end --stall --seed 93`, in their order. Every row was right in each, and no node restarted.

| commit | slowest tablet | depot has all | link floor | depot's CPU; until quiet | most CPU on a tablet; until quiet | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 44c84449 | 63.8 s | 65.1 s | 52.3 s | 406; 548 s | 55; 65 s | 21 ms |
| 6bf0bb9b, profiled | 60.0 s | 63.6 s | 45.6 s | 398; 629 s | 85; 118 s | 406 ms |
| 05d1c44e, profiled | 52.7 s | 55.0 s | 45.7 s | 334; 548 s | 62; 95 s | 27 ms |
| 44c84449 | 63.5 s | 80.6 s | 52.9 s | 506; 808 s | 68; 69 s | 23 ms |
| 92bca749 | 52.6 s | 54.2 s | 45.9 s | 330; 510 s | 66; 97 s | 23 ms |
| d5892618 | 53.4 s | 49.7 s | 45.8 s | 311; 489 s | 61; 100 s | 23 ms |

A third run of 44c84449 never began, since one host's connection was reset at the meeting.

**44c84449 had no cliff here.** Its 278 and 293 s were on eleven machines, one of them slow, where a tablet had one core. So the gain on equal terms is about a sixth, most of it from fewer bytes, and a tablet spends half as much CPU again.
We did not run either release on eleven machines today. [The swamped depot](swamped.md) and [the merge's passes](merge-passes.md) explain the step from 6bf0bb9b to 05d1c44e.

One machine was lost before 92bca749. Its four tablets were enrolled anew and all weeks written again, so the later runs have four silent members more.

Whole-program optimisation gained nothing. With fat LTO and one code unit, one crew's depot took 14.3, 12.7, 13.1 and 12.2 s of CPU until quiet, against 12.8, 12.3, 12.5 and 13.2, in turn on an idle machine.

### The other scenarios

All had one run at 05d1c44e, but deep `monday` at 6bf0bb9b. [Another page](benchmark-runs-0.4.md) has their figures. Its `return`, `writes` and small `enrol` are of affab415, and its bad links, `idle`, `quiet`, `repair`, `strict` and upgrade of 17eaf216.

- **Stragglers** double the depot's CPU, to 1,158 s until quiet, over a run that lasts 192 s. Its commits' p99 was 241 ms, and 28 ms even before link-up. We have not profiled it.
- **Hotspots** cut the radio's bytes down from 2.0 GB to 0.38. But the slowest tablet took 73 s, longer than without them, and the busiest 89 s of CPU. We do not know whether pooling costs that CPU or the mates' batches merge in smaller pieces.
- **`failover --week`** uploaded 571 MB where `week-end` has 313. The depot was killed at 33 s, when our guess is that most uploads were in but not yet passed on. The survivor had everything at 81 s, and the slowest tablet at 110.
- **`monday`** with 40 depots and with 10: a depot's morning took 133 and 164 s of CPU, and 35 MB of backbone in both. A tablet's took 3.7 and 4.1 s, and 1.1 MB. Those 26 further machines tested at 0.46 to 0.66 s and 0.16 to 0.55 ms.
  Deep at full size needs about 30 GB on each depot, which these machines lack. The head office spent 12 µs on a row there, 13 among 10 depots, and 30 among 40.
- A full-size `live` filled one machine's disk while enrolling, and an attempt to time `local`, `scan` and the photographs against 44c84449 ran out of time through a mistake in our script. Neither gave figures.

### Seeds and fault runs

| commit | simulation: failed, of new seeds | fault runs with 20 nodes |
| --- | --- | --- |
| 17eaf216 | 5 of 26,260 | The only one hung (SYNC-952). |
| ddfe1f6c | 6 of 24,290 | 16 of 21 were clean. Two kept tombstones, one was PROM-802, one SYNC-954, and we ended one too early. |
| d5892618 | 3 of 25,782: PROM-870, and two mistakes of the check | All 21 were clean, seeds 7900 to 7920, with the weaker check of tombstones. The slowest agreed after 28 s. |

CI's small fault run then failed once on the same code ([KNOWN-15](bugs/known-15-a-closing-read-took-two-minutes.md)). To reproduce that we ran it 63 more times, three to a machine. All passed, within 15 s.
