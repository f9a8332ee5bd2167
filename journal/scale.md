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

While all are connected, the centre of the depots' star takes four cores and the others about half of one. In a profile of it during a
split, 57% of the time was in the kernel, nearly all of it waking threads and switching between them: it had 530, since every small
step of every connection goes to a pool of blocking threads. **This is what would break first at 30,000 tablets**, if their
transactions grew with them (reasoned from that one size). Before that, a fleet cannot have more than 4,096 members, since each has a
share of the serial numbers.

Healing cost far more than the backlog explains. A depot lacked about 1.2M rows. Fifty seconds after the heal every machine was
saturated, and the one depot that we looked at had *sent* 12M rows to the other half, since all 400 links across the split were carrying
the same backlog. A receiver does stop all but one sender. But it asked a stopped sender again after 10 s even when the winner's copy
was whole and only being published, and again whenever the winner paused for 4 s, which an overloaded sender does.

We tried three small changes together: only a followed link races, nobody races a copy that is whole, and partners are chosen before the
backlog is in, so that most healed links rest at once. One run gave 70 s rather than 78, and 1.9 times the rows rather than 3.1. But the
test of a tablet with two depots then failed in 12 runs of 36, against 1 of 24 without them, so they are not in. We suspect the third:
a link that starts to rest makes the sender open a new round, and send again what was under way. Our first guess, that old connections
were reviving, was wrong.

That one failure in 24 is a weakness of its own. A receiver knows a second copy for what it is only when its first chunk is whole, and
by then about three chunks are on their way. Sending the manifest ahead of the first chunk would stop it sooner (not tried).
