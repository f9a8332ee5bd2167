# What Harrowgate's full size showed

The figures are in [docs/benchmarks.md](../docs/benchmarks.md). Each is a single run on virtual machines, so differences of a
few seconds mean little.

## One depot, 75 tablets

We expected the links or the tablets to be the limit. The link floor is a fifth of the time, and the one tablet host that we profiled
was 45% idle. It is the depot: publications run one after another, each of about a million items, and each took 5 to 9 s in
`shift-end` and 7 to 14 s in `week-end`. The slowest tablet then needs 10 s more to get and merge its last portion, or 29 s after a week.

Of the depot's 260 s of CPU in `shift-end`, compaction took about 80, jemalloc's purging thread 18 and the conflict checker 14. None
of those is urgent, so we tried making them yield, from outside the process:

| on the depot, at `7f6ea6f` | depot has all | slowest tablet |
| --- | --- | --- |
| as it is | 28.2 s | 37.8 s |
| compaction and the checker at nice 10 | 24.5 s | 38.8 s |
| compaction and the checker at nice 19, and jemalloc keeping freed memory for 10 s rather than 2 | 23.7 s | 33.0 s |

This is not built in. It does not reach the target, and on a machine that many nodes share, compaction at a low priority could starve
and then hold every large publish at its throttle (reasoned, not tried). It cannot help `week-end` much, which lasts long enough for
compaction to have to keep up. That needs fewer keys written for each row, or less rewriting of them.

In the second half of `week-end`, 4 to 9 s passed between one publication and the next. We did not find out why.

Capping a publication at a million items (between the first two runs) lowered the depot's memory and its commits' p99, and hardly moved
the slowest tablet, since the depot was as busy as before.

On a tablet, the conflict checker took two fifths of all CPU time, more than half of that in decompressing blocks. It is off the path
that stops the clock, but not off the battery.

Enrolling the 75 tablets at once, with no limit on their links, took 224 s.

## Forty depots, 3,000 tablets

The first full run, at `7f6ea6f`, took 78 s to heal, and a depot received 3.1 times the rows that were written. All 400 links across the split
carried the same backlog, and the centre of the depots' star spent four cores, mostly on waking threads. [mesh.md](mesh.md) has what replaced
both, and the three further limits that only forty depots showed. Twenty depots showed none of them.

The fleet now heals in 39 s. In an earlier run of 53 s, most depots had everything after 25 to 30 s, and the rest of the time went
to the branch centres on the slowest machines, which encode for a dozen peers while they merge.
Giving a node's own merging priority over serving others would be the next thing to try.

Making the split's backlog ten times sooner, with larger transactions (`--haste`), halved the cost of an experiment.
