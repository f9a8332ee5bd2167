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
loss below 12%, and keeps a short standing queue. `cargo run -p siding-net --example goodput` gives these figures: payload of the busier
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

It is not fair to Cubic on a shared, congested bottleneck: it yields only to heavy loss. That was not measured.

## Outages

QUIC backs off exponentially, and took up to 45 s to recover from a 20 s outage. Three things replace that.

- While data is in flight and nothing is heard, a ping leaves every 100 ms; the controller lets it past a full window.
- After one missed heartbeat the dialler starts a fresh handshake every 400 ms *beside* the old connection, and keeps whichever answers.
  Closing first was only reasoned about: on `flapping` it would pay a handshake, a comparison and a slow start every few seconds.
- A handshake is never retransmitted. s2n-quic cannot cancel an attempt, so with ordinary timers every attempt of the last ten seconds
  would complete at link-up. The assumed round trip is set so that an attempt expires just before its first retransmission.

On `poor` without loss, one row each way was visible 0.4-1.0 s after link-up, for outages of 0.3-7 s. An idle reconnection is 6.3 kB and
three round trips, and an idle connection about 100 bytes a second.

A connection that outlives a short outage used to queue each commit made meanwhile as a batch of its own. A small `return` then took
50 kB or 112 kB, depending on whether the old connection or a new one answered first. No batch is now started while the peer is silent.

A wrong guess: the greeting first had only the 5 s limit on silence. A dialler that reached a node in the last moment of its shutdown then
sat out those 5 s, and missed the window in which a restored depot waits for callers. A test caught it one run in two.

A silent connection gets a moment to answer before a fresh one replaces it, at first only while a transfer was "running". That ended when the
last chunks had been handed out. Once chunks doubled, that was seconds before they arrived, and `return` on `flapping` took 18 s and 1.4 times
the bytes. Any connection that is not in sync now gets that moment.
