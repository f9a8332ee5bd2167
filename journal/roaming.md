# Any depot serves any tablet

**Problem.** A tablet at another region's depot synced only the unscoped tables. A transaction of two regions that was delivered at a depot with one of them
was held back at every depot with both, until its author reached another. A tablet whose one depot had died found no other.

## Getting to a holder

Only the last was built. The others were reasoned.

| option | |
| --- | --- |
| The visited depot stores the batch and forwards it | It must be trusted with rows that it may not read, and cannot serve the download. |
| Tell the tablet a holder's address | A tablet on a depot's own network, or behind its reverse proxy, may reach nothing else. |
| QUIC inside a stream of the two connections, as in a WebSocket | At 1% loss nearly every round trip stalls the stream, and the inner controller takes that for a queue. |
| QUIC's own datagrams (RFC 9221) | Two controllers and two encryptions, and an inner packet of 1,200 bytes does not fit an outer one. |
| A UDP socket for each visitor at the depot | It needs UDP to the holder, and a holder that takes calls. |
| **Datagrams beside those of the two connections** | Nine bytes more. They take each connection's socket and proved address, so NATs, proxies and the direction of the call need no new code. |

The WebSocket's driver became `pipe.rs`, which both use. Both ends must know whether TCP carries either hop, since the controller and the probes differ there.
The tablet chooses the holder, because only it knows what its other connections serve, and which lost scopes it has yet to hand over.

Opening costs one round trip before the handshake. Without it the first packet can pass the notice, and is then sent again only after a time-out.

## One radio, several connections

An outage silences a tablet's connections a moment apart, and they come back a moment apart. Going to another holder, or to another depot with the upload, at each such moment
would replace connections that were about to resume. So a silence counts as one depot's only after another has answered beside it for 1.5 s and three round trips.

## Uploading once

Offers already trim what a depot has or is being sent. But two depots that are offered a backlog at once both take all of it. So the second connection now starts no batch until the first's is applied,
and a quarter of that time more. The protocol is unchanged.

`siding-lab failover --week --scale 0.04 --table-scale 0.001 --tablets 12 --link awful`, on three cores of a machine whose load was three to four times its cores. The times are rough.
One copy is about 3.13 MB, which is half of the first row: `week-end` was not run at this size.

| | MB up, with a kill | the survivor has all, s | slowest tablet, s | MB up, no kill (one run) |
| --- | --- | --- | --- | --- |
| Both at once, as before | 6.21, 6.23, 6.23 | 8.8, 9.9, 8.7 | 22.2, 20.9, 20.9 | 6.26 |
| The first `--peer` first | 4.98, 4.97, 5.16 | 17.3, 17.1, 17.7 | 23.8, 22.7, 21.9 | 3.40 |
| **By each crew's lot, and the uploading depot is probed** | 3.73, 3.99, 3.92 | 15.8, 17.7, 17.3 | 20.3, 22.1, 21.4 | 3.36 |

A wrong guess: that a death costs only what is in flight. It costs all that the dead depot had staged and not yet passed on, and with the first `--peer` first that was every tablet's.
With the lot it is half of the crews'. The last row has two changes, which were not measured apart. Without the probes, a tablet that only waited for its merge could take 22 s to notice the death.

**What it costs.** After a death the survivor has everything about 8 s later than when it was sent its own copy from the start.
A tablet of two regions still uploads one twice if its first depot holds only that one and its second both.

## A second copy before the merge

**Problem.** In a rush all uploads are in after a few seconds, and the merges take most of a minute. A depot that died meanwhile took nearly all of that with it.

| option | |
| --- | --- |
| Count the other depot among the crowd, and send it early relays (only reasoned about) | Those follow each other, so it could not merge a crew at a time, and live commits would wait behind them all. Its own batches would be offered for the rest of the round. |
| **Pass relays on as held batches are** | They are not numbered and name their own conditions, so nothing new is sent. Offers had to be trimmed by them, and the second depot keeps them as relays. |

These are single runs of `failover --week --regions 2 --scale 0.15 --table-scale 0.01 --link-scale 0.15 --seed 42`, which has 16 tablets. One copy is 10.6 MB, by `yard` with the same seed. Every answer was right.
All nodes shared three busy cores, and needed about 85 s of them, so the times say little. Other changes landed between the two builds.

| | killed at, s | MB up | MB down | the survivor has all, s | slowest tablet, s | link floor, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with no kill | | 12.5 | 73.0 | 79 | 83 | 54 |
| Before | 47 | 17.8 | 75.2 | 78 | 112 | 56 |
| After | 45 | 11.7 | 80.7 | 58 | 86 | 58 |
| After, with debug logs | 67 | 11.5 | 73.4 | 72 | 89 | 56 |

**What it costs.** Both depots now offer a tablet each relay, and one that a death breaks off is sent again whole. The downloads were 10 to 21% over the 66.7 MB of one depot.
One tablet's log showed its downlink idle for 11 s after the death. A depot is not challenged within 10 s over a link with a round trip above 300 ms, which a queue had made of this one.

Three later runs of `failover --week --regions 2 --scale 0.1 --table-scale 0.004 --link-scale 0.1`, with seeds 81 to 83 on three overloaded cores, each took 82 s. They uploaded 8.3, 9.7 and 8.6 MB, where `week-end` with the first seed took 62 s and 8.0 MB.
Their queues overflowed by 32 to 42%, against its 11%. We have not looked into that.

## A small Monday

One run of `siding-lab monday --scale 0.01 --table-scale 0.3 --depth 0.02 --spread 20`, with the first `--peer` first: 4 depots, 30 tablets and 165,000 changed rows, on links of 100 kbit/s. Every row was right.
From its crew's last link-up the slowest tablet took 91 s, the slowest visitor 113, of the dead depot 122, and of two regions 156. The longest link floor was 164 s, so the links set those times.
The slowest copy on a live depot took 57 s. Tablets sent 1.24 rows for each write, but a row that is written twice counts twice there, so the figure now goes by changed rows. For this run that would be about 1.7, of which an unknown part is rows that go in several pieces.

## Open

- Every depot calls every advertised one. That is 399 idle connections each at 400 depots. Calling only those that share a scope, a few for the unscoped tables, and the rest when a visitor asks, would keep it flat.
- A tunnel's goodput has not been compared with a direct connection's.
