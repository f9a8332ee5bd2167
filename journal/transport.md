# The transport: filling a poor link

**Problem.** A week's difference is 7-8 MB, and the poor link carries 625 kB a second. So most of the headline figure is the link, and
each percent of it that goes unused is a tenth of a second.

## Which QUIC

Measured before any of Siding was written, as goodput over the link's rate:

| | 5 Mbit/s, 200 ms, 1% loss | 1 Mbit/s, 600 ms, 3% | sent / payload |
| --- | --- | --- | --- |
| quinn 0.11, Cubic | 14% | 22% | 1.06 |
| quinn, BBR | 86% | 87% | 2.3-2.5 |
| noq 1.6, BBRv3 | 84% | 35% | 1.07 |
| **s2n-quic 1.91, BBRv2** | 85% | 68% | 1.08 |

TCP was only reasoned about: its congestion control belongs to the kernel, and a tablet's owner cannot be asked to change it.

## Our own congestion controller

s2n-quic's BBRv2 still takes random loss as a hint to slow down. Ours (`congestion.rs`) keeps BBR's model of rate and round trip, ignores
loss below 12%, and keeps a short standing queue. `cargo run -p siding-transport --example goodput` gives these figures: payload of the busier
direction over the rate, handshake included, range over 2-6 seeds. Headers and the link's own loss put the ceiling at 95% on `poor`.

| link, MB up and down | BBRv2 | ours |
| --- | --- | --- |
| `poor`, 7 and 2.3 | 80-87% | 87-90% |
| `poor`, 7 and 7 | 75-80% | 83-87% |
| `poor`, 0.8 and 5 | 81-84% | 87-88% |
| `awful`, 2 and 0.7 | 71-76% | 86-88% |
| `flapping` (up 70% of the time), 7 and 2.3 | 40-53% | 60-65% |
| `yard`, 40 and 0 | 93% | 96% |
| dropped at the full queue on `poor`, as a share of the payload | 3-6% | 1-2% |

What was tried on the way:

- **A window of 3 times the path while starting** gave 91-92% on the first row and 87-90% on the second, but overflowed the queue by 2.4% of
  the payload, and by 8% on `awful`. An emulator or a tariff may well count those bytes.
- **A window of 2 times** cut that to 0.4% and kept 92% on the first row, but fell to 72-75% with rows flowing both ways. One side's queue
  delays the other's acknowledgements; the slower side's window is then exactly what its present rate needs, so it never finds more.
- **Probing with a wider window** should have cured that and did not (73-86%). A trace showed both sides probing in the same rounds and
  cancelling out. Random gaps between probes fixed it. They cost about 2% on the first row, which we accepted because a group of
  tablets returning together is always two-way.

That controller starved TCP and other tablets on a shared bottleneck. [congestion.md](congestion.md) has the figures, and what was added.

## Outages

This section and [Slow handshakes](#slow-handshakes) describe the first design. [Probes](outages-and-quiet.md) have since replaced its pings and its stream of handshakes.

QUIC backs off exponentially, and took up to 45 s to recover from a 20 s outage. Three things replace that.

- While data is in flight and nothing is heard, a ping leaves every 100 ms; the controller lets it past a full window.
- After one missed heartbeat the dialler starts a fresh handshake every 400 ms *beside* the old connection, and keeps whichever answers.
  Closing first was only reasoned about: on `flapping` it would pay a handshake, a comparison and a slow start every few seconds.
- Most handshakes are dropped before their first retransmission. Otherwise every attempt of the last ten seconds would complete at link-up.
  At first none was ever retransmitted: see [below](#slow-handshakes).

On `poor` without loss, one row each way was visible 0.4-1.0 s after link-up, for outages of 0.3-7 s. An idle reconnection was 6.3 kB and
three round trips, and an idle connection about 100 bytes a second.

A connection that outlives a short outage used to queue each commit made meanwhile as a batch of its own. A small `return` then took
50 kB or 112 kB, depending on whether the old connection or a new one answered first. No batch is now started while the peer is silent.

A wrong guess: the greeting first had only the 5 s limit on silence. A dialler that reached a node in the last moment of its shutdown then
sat out those 5 s, and missed the window in which a restored depot waits for callers. A test caught it one run in two.

A silent connection gets a moment to answer before a fresh one replaces it, at first only while a transfer was "running". That ended when the
last chunks had been handed out. Once chunks doubled, that was seconds before they arrived, and `return` on `flapping` took 18 s and 1.4 times
the bytes. Any connection that is not in sync now gets that moment.

## Packet size

**Problem.** No node could join over PPPoE, a VPN or any other path with an MTU under 1500. To save the search for a packet size we had set QUIC's initial MTU to
1500. QUIC pads a handshake to that size, and falls back only when it finds the packet lost, which takes a retransmission. Our emulator passed
exactly 1,472 bytes, so no test noticed.

| option | |
| --- | --- |
| Always send 1,200 bytes | Reasoned. The simplest, but a fifth more packets and headers on every path, for good. |
| Dial with both sizes in turn | Reasoned. It keeps an idle reconnection cheap, but the listener cannot be told which size to answer with, and the way back may be the narrow one. |
| **Start with 1,200, and probe (RFC 8899)** | s2n-quic has it. At an MTU of 1500 it takes one probe each way. |

The probes cost each connection about 2 kB: an idle reconnection went from 6.7 to 8.7 kB, and one with a row from 7.0 to 9.0. Connection ids of 8
bytes instead of 16 more than repay that in a transfer. At an MTU of 1500, on a machine that was heavily loaded by other work:

| | before | after |
| --- | --- | --- |
| `return` on `poor`, tables at 0.1, five pairs side by side: bytes | 5.85-5.88 MB | 5.81-5.84 MB |
| the same: time | 9.3-11.9 s, mean 10.8 | 8.6-12.3 s, mean 10.8 |
| `goodput`, 4.3 MB up and 1.5 down on `poor`, 12 seeds: median | 7.73 s | 7.76 s |
| the same on `flapping`, six times over: mean | 11.3 s | 11.3 s |
| 2 and 0.7 MB on `awful`: median | 18.5 s | 18.6 s |
| a minute of dialling a peer that is away | 219 kB | 208 kB |

When the path narrows under a connection, QUIC goes back to 1,200 bytes after four bursts of large packets are lost, and searches again a minute later.
On `poor` a commit then showed after 1-2 s instead of 0.2, and a transfer lost 6-8 s. It is slow because our pings ride in full packets, so only
QUIC's own small probes get through, and those back off. With rows flowing both ways the connection falls silent and is replaced, which lost only 3-4 s.
A wrong guess: that the time went into our controller's finding the rate again. Restarting its model when packets shrink changed nothing, so it does not.

The tests put nodes in network namespaces, with two routers between them, so that a narrow hop can be the host's own, in the middle or one-way, with
or without ICMP. The namespaces belong to a user namespace, and need no root. A test cannot enter one, so `socat` forwards each node's SQL port.

## Slow handshakes

**Problem.** Every attempt ended after 2.9 s, just before its first retransmission, because we believed that s2n-quic cannot cancel one. So there was no
connection at all over a round trip of 3 s.

It can: an event subscriber may close any connection when a timer of its choosing fires. A handshake now has 30 s and QUIC's retransmissions, and ends when
its future is dropped. Retransmitting every attempt would send seven times as much in an outage (reasoned), so the dialler drops most after 2.5 s, and sees
one through every 15 s. Three more things assumed a short round trip:

- The greeting was given up at a missed heartbeat, which over a round trip of 0.6 s or more came before a lost last flight was sent again.
- The greeting had 15 s in all, and now has six round trips more.
- A crowded listener makes callers prove their addresses, and s2n-quic's tokens for that expire within 2 s, with no setting. A few tablets on slow links are such
  a crowd, since the listener holds each of their dropped attempts for 30 s. We found it by reading, confirmed it with a test, and now make our own tokens.

Joining at 250 kbit/s and an MTU of 1280, with 0, 10 and 20% loss, took 10-19 s over a round trip of 3 s, 16-21 s over 5 s, and 25 s over 8 s. Sixty tablets that
joined together over 4 s took 34 s. The dropped attempts make that wasteful: a join over 8 s cost 100-116 kB. Attempts still leave every 400 ms, whatever the link can carry.

Longer handshakes would have let a tenth of the packets fill the listener, so beyond 768 at once each gets only 3 s again. With 100 stalled handshakes a
second from a proven address, an honest caller connected 16 times in 16. That was tried by hand, and has no test.
