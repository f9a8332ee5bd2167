# Sharing a bottleneck

**Problem.** Our [congestion controller](transport.md#our-own-congestion-controller) ignored loss under 12%, so that a radio's losses would not
slow it. Nobody had measured what that does to others. `siding-lab fairness` now does: real nodes and the kernel's own TCP send through the kernel's
token bucket filter, in network namespaces. It starved them. At a shallow queue CUBIC kept 1-5% of the link while 10% of all packets were dropped.
A late tablet took 87% from an early one. And a tablet alone on a slow link kept up to 3.4 s of data in the modem's buffer.

There were two causes. The window is 1.4 times what the path holds, so a queue shorter than 0.4 round trips overflowed all the time. And the round trip
was the shortest ever seen, so a latecomer counted the others' queue as part of the path, and kept more in flight than they did.

## The options

Percentages of the link over 30 s, at 5 Mbit/s unless stated, on 32 cores that other work kept at a load of 70 to 230. The ranges are of two
runs, and of three for the last column. A third run of the old controller, at a load of 300, is left out: it was too short of CPU to fill the link, and CUBIC kept 3-15% of the shallow queues. With a TCP flow, the tablet's share comes first.

| round trip, queue, senders | before | s2n-quic's BBRv2 | its CUBIC | now |
| --- | --- | --- | --- | --- |
| `poor`, alone | 97 | 86-93 | 12 | 95-97 |
| `awful`, alone | 95 | 80-81 | 18-28 | 92-94 |
| 200 ms, 20 ms, 1% loss, alone | 96, with 10% dropped | 75-78 | 11-14 | 85-88, with 2% dropped |
| 200 ms, 50 ms, CUBIC | 96-97 and **1** | 63 and 32-33 | 32-33 and 60 | 67-71 and 24-28 |
| 20 Mbit/s, 40 ms, 10 ms, CUBIC | 93-94 and **3-5** | 43-46 and 45-49 | 26-32 and 47-59 | 52-61 and 22-29 |
| 50 ms, 12 ms (five packets), CUBIC | 92-94 and **3-5** | 47-52 and 34-39 | 19-22 and 35-46 | 68-80 and 13-20 |
| 50 ms, 50 ms, CUBIC | 30-56 and 42-68 | 50-51 and 46-47 | 38 and 58-59 | 32-36 and 61-65 |
| 200 ms, 200 ms, CUBIC first | 85-87 and **11-13** | 41-58 and 39-56 | 28-29 and 68-70 | 38-63 and 35-59 |
| 50 ms, 1 s, CUBIC | 42-62 and 36-54 | 10-19 and 78-87 | 29-36 and 61-68 | 22-32 and 64-75 |
| 50 ms, 1 s, CUBIC late | 14-15 and 83-84 | 11-16 and 81-86 | 45-46 and 51-52 | 21-47 and 50-76 |
| 50 ms, 12 ms, the kernel's BBR | 43-59 and 38-53 | 6-8 and 87-90 | 3-4 and 89-92 | 28-38 and 59-67 |
| 200 ms, 200 ms, the kernel's BBR | 16-18 and 77-78 | 14-17 and 78-80 | 7-8 and 86 | 12-14 and 79-81 |
| `poor`, a tablet and a late one | **10-11** and 87 | 54-57 and 37-39 | 14 and 12 | 45-52 and 45-51 |
| `poor`, eight tablets: each | 10-17 | 8-17 | 9-16 | 7-18 |

The median queue, in seconds, where the buffer is deep:

| | before | BBRv2 | CUBIC | now |
| --- | --- | --- | --- | --- |
| 250 kbit/s, 60 ms, a 10 s buffer, alone | 0.86, and 3.4 at worst | 2.4-3.5 | 7.8 | 0.24, and 0.39 at worst |
| 50 ms, a 2 s buffer, a tablet and a late one | 0.05-0.24 | 0.11-0.12 | 1.7 | 0.02-0.03 |
| the same with eight tablets, a second apart | 2.0 | 2.0 | 1.7-1.8 | 0.6-1.6 |

s2n-quic's controllers were each swapped in by one line of `endpoint.rs`, before outages came to depend on ours. CUBIC cannot use a radio link at all. BBRv2 is the
fairest to TCP, but costs the main job 4-11 points on `poor` and 14 on `awful`, and fills a slow modem's buffer. So we kept our model and added to it.

## What was added

- **A ceiling** (`ceiling.rs`). When the queue overflows, the window is held under the one that CUBIC would have. The first overflow, and that of a probe, cut only to the usual window.
- **Telling overflow from a radio's loss** (`overflow.rs`). A queue loses packets only while it is at its longest. The other rounds show what the link loses
  by itself, and a cumulative sum finds losses in excess of that. On a clean link one is enough. Where the link loses 1%, CUBIC gets 12% of `poor` even alone, so ignoring that takes nothing from it.
- **Drains.** For a round or two the sender keeps less in flight than the path holds, and takes the round trip from that. All senders must do it at once, so drains begin at multiples of 8 s by the wall clock.
  A sender drains that often only if it sees signs of company, and otherwise once after about half a minute and then every two minutes.
- **Catching up.** A sender that wakes late may make up half a round trip of its pace, and not only 3 ms. We found this because the machine was so loaded.
  In the simulation, a sender that ran for 30 ms in every 80 took its own stalls for a slower path, and ended with 9% of `poor`.

`simulation.rs` runs the real controller beside s2n-quic's CUBIC in simulated time, and its tests hold these results. The choices below were made with it.

## Wrong guesses

- That an overflow can always be seen in the round trip. With a queue of 10 ms, threads that woke late hid it, the overflow was learnt as the link's own loss, and 6% went on being dropped.
  The simulation has no such noise, and only the real kernel showed it. Now a round also counts as full if a window beyond what the path holds yields neither a queue nor a higher rate.
- That regular drains are free. One every 8 s cost `poor` 1.4% alone and 3% with rows flowing both ways. A first one after 8-16 s still cost `awful` 2%.
- That each sender can choose its period from its own round trip. Eight latecomers had eight round trips, never drained together, and kept the queue over a second for good.
- That the ceiling is what holds a tablet down when CUBIC fills a deep buffer. Raising it changed nothing. The tablet forgot its rate each time that the growing queue looked like a new path, so now it keeps the last two rounds'.
- Deeper drains (to a half or a quarter) shortened a crew's queue, but lost more to CUBIC. Draining after two slow rounds and not three doubled the queue of a crew that starts together.

## What it costs

In the simulation, over 192 seeds of a transfer with a third as much coming back, the ceiling and the drains cost nothing on `poor` and `dire`, 0.3% on a link
like `patchy` without its outages, and up to 1.1% on `awful`. Rows that fill both directions of `yard` get about 7% less, because our probes overflow its queue.

Real nodes ran side by side with the old controller and the new, before catching up was added, with small tables. The load was 230 to 500, so only large differences would show.

| seconds, three seeds | before | after |
| --- | --- | --- |
| `return` on `poor` | 26.8, 14.6, 13.8 | 22.2, 16.5, 13.9 |
| on `awful`, at a scale of 0.4 | 23.4, 25.7, 24.5 | 23.5, 25.7, 23.8 |
| on `patchy`, at 0.15, where an outage begins at 40 s | 40.6, 41.2, 53.7 | 40.0, 53.9, 40.6 |
| on `dire` | 78.0, 69.8, 61.8 | 60.5, 70.9, 61.8 |
| `shift-end` with 20 tablets, at 0.25 | 6.0, 4.9, 5.8 | 4.0, 4.6, 6.3 |

The `goodput` example, with 4.7 MB up and 1.5 down on `poor`, at a load over 300, took 16.7 s with the old controller and 19.4 with the new, which is how we found the need
to catch up. With that, three more runs of 12 seeds had means of 8.7, 9.8 and 8.9 s, beside the old one's 9.4, 17.0 and 17.0.

## A crowd on one access point

**Problem.** `yard` overflowed by 13 to 15%, but only because its nodes were short of CPU. With 75 real connections that always had more to send (`goodput shared-yard 400 2800 75`), 40% of all bytes
overflowed, and in the simulation 45%. The path and its queue hold 340 packets, and 75 least windows are 900.

Simulated, on 100 Mbit/s with 20 ms and a queue as long, for 30 s with one seed. The last column is one sender on 4 Mbit/s with 20 ms and 2% loss.

| | overflow with 75 senders | with 30 | a lone sender's share |
| --- | --- | --- | --- |
| Before | 45% | 29% | 84% |
| The ceiling may go under the least window | 33% | 26% | |
| And a small window's queue counts as full within the receiver's timer | 21% | 12% | 53% |
| And slower growth, and a cap on what counts as a radio's loss | 14% | 6% | 36% |
| A ration instead, for windows under 32 packets | 17% | 16% | 81% |
| A ration for all, counting only losses with a queue to be seen | 42% | 7% | 77% |
| Counting all losses alike | 9% | 4% | 76%, and 11% of 50 Mbit/s at 5% loss |
| **Counting those with no queue for two fifths, and only round trips under 75 ms** | 8% | 4% | 74%, and 82% of that link, which was 95% |

**Wrong guess: that the least window was all of it.** The detector was blind. A small window's acknowledgements wait 25 ms for the receiver's timer, unless a gap calls for one at once. So the rounds that lost were the quickest, and
their losses were learnt as the radio's own. A sender that any rule exempts, by its large window or by never having seen the queue empty, takes what the others give up and overflows by itself.

The real connections went from 40% to 9.7%, in one run each on three busy cores. The last finished after 17.6 and 18.5 s, where the link needs 17.4. Nothing changes on `poor`, whose round trip is 200 ms.

`yard --regions 2 --scale 0.15 --table-scale 0.01 --link-scale 0.1 --latecomer` has 16 tablets on 10 Mbit/s, so half the room for each. It overflowed by 16%, and the latecomer's row took 0.6 s at the median and 2.9 s at worst.
The slowest tablet took 75 s against a floor of 53, which is what its three cores needed. Below about three packets for each sender the ration is at its least, and only pacing could do more.

`yard --regions 1 --scale 0.2 --table-scale 0.004 --link-scale 0.107 --latecomer` gives each of eight tablets the room that it has at full size, and three cores can just carry it. Every answer was right.

| seed | slowest tablet, against the floor | overflow | a latecomer's row: median, slowest |
| --- | --- | --- | --- |
| 61 | 1.12 | 6.6% | 0.4, 1.6 s |
| 62 | 1.14 | 10.1% | 0.4, 0.7 s |
| 63 | 1.154 | 9.0% | 0.4, 3.3 s |

## Still open

- A connection's first 48 packets leave before any rate is known. At 250 kbit/s with a short round trip they are 2.4 s of queue, once.
- Beside a TCP flow that fills a deep buffer, everything waits behind that flow's queue, and a tablet gets less than half. Over 60 simulated runs it got 33% at the median and 16% at worst.
- Eight tablets that start together on 5 Mbit/s with an endless buffer kept a mean queue of 0.3 s at the median of 60 simulated runs, and 0.76 s at worst. The tests' limits hold for their few seeds, and not for every seed.
- Tablets that join one by one still fill a buffer of 2 s for a while. Nodes whose clocks are seconds apart do not drain together, which was not measured.
- The kernel's BBR takes four fifths of a queue of one round trip from us, as it does from s2n-quic's controllers.

## The main job through the kernel

`siding-lab return --kernel FAULTS` puts both nodes in network namespaces, with two routers between them. The emulator supplies only `poor`'s rate, delay and loss.
These are single runs at half size and a load of about 100, where the link floor is 3.9 s. Every row was checked.

| path | seconds |
| --- | --- |
| Plain IPv4 or IPv6; an MTU of 1280 or 1420 with ICMP blocked; 5% more loss; a NAT that is flushed | 6.3-7.5 |
| The MTU falls to 1280 half way, with or without ICMP | 9.1-10.3 |
| For 3 s a firewall rejects everything, the tablet's own makes its sends fail, a NAT's mappings lapse, or the interface is down and then has another address | 9.2-10.8 |
| UDP is blocked; or rejected from half way | 10.0; 11.2-12.3 |
| UDP is blocked, and the address or the NAT's mapping changes half way | 13.5-13.7 |
| UDP is policed to 1 Mbit/s. The node stays on UDP, though TCP would be quicker. | 21.4 |
| UDP is blocked, and the MTU falls to 1280 with ICMP blocked | **Never finished** |

In the last, Linux sent full segments for ever, since by default it does not probe for TCP's MTU. Our segments now fit an MTU of 1280, and that return finishes on both families.
