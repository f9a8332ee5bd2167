# A path without UDP

**Problem.** Where a network blocks UDP, or passes nothing but HTTPS through a proxy, nothing synced. The way through is a WebSocket. What travels
inside it must stay secret from a proxy that ends TLS, and a short message must still overtake a long transfer.

## What goes inside the WebSocket

- **Datagrams.** Each of QUIC's packets is a message. Lanes, keys, silence and the greeting stay as they are, but one congestion controller sits on another.
- **Streams.** TLS with the nodes' keys, and the lanes cut into pieces that leave by priority, with `TCP_NOTSENT_LOWAT` to keep the socket's queue short.

We built both (`examples/tcp_designs.rs` at commit 8f1ac22 has the second), and ran them on the kernel's TCP with BBR, over 5 Mbit/s and 200 ms, through
tinyproxy. The dialler sent 4.3 MB, and a short message four times a second. The table has the range of two or three runs, on a machine with a load of about 100
on 32 cores. *Far* is a proxy beyond the slow link, and *near* one before it. A message takes 100 ms on an idle link.

| | streams | datagrams, with our controller as on UDP | datagrams, as built |
| --- | --- | --- | --- |
| far: time | 8.5 s | 10-39 s | 9.2-9.6 s |
| far, 1% loss: time | 8.8-8.9 s | 23-58 s | 9.5-10.4 s |
| near: time | 8.3 s | 8.7-8.9 s | 8.5-8.6 s |
| far: a message's median | 0.15 s | 0.12-0.14 s | 0.20 s |
| near: a message's median | **2.3-2.5 s** | 0.19 s | 0.54-0.58 s |
| bytes over payload, no loss | 1.04 | 1.07 | 1.07 |

Streams are about a tenth faster through a far proxy. But the sender's socket is not the only queue: a near proxy takes megabytes into its own, where nothing
can be overtaken, and a reverse proxy does the same to what a depot sends. Curing that takes a window from end to end that follows the link, which is what QUIC
already has. Streams would also need their own flow control for each lane, and their own watch for silence. So we kept datagrams.

With Reno and no loss, streams took 8.7-9.1 s and datagrams 9.1-11.0. With 1% loss both collapsed, to 5-19 s and 11-23 s for 1.5 MB. That is TCP's own
controller, which a node does not choose, and the reason to go back to UDP. Cubic was not measured.

**A wrong guess.** We expected our controller to do no harm, since it keeps only a short queue. But it paces just above the rate that it has seen, so the
kernel's BBR saw a plateau and left its start-up early, and each then waited for the other to go faster. Inside a WebSocket ours now does not pace, and its window is
three times the path, with a floor in the first rounds. A window of four times gained little, and raised a message's median behind a near proxy to 0.76 s.

Each WebSocket gets a QUIC endpoint of its own. One shared endpoint with made-up addresses was only reasoned about: it would need its own back-pressure
for each socket, and a way to fail one connection when its socket closes.

## Choosing the path

UDP has half a second's start, and then both are tried. While TCP carries the connection, one or two probes look for UDP, at least every 15 s. The new
connection replaces the old, and the transfer resumes. Moving one QUIC connection between the two would save a greeting, and was not built.

A try by TCP costs from 60 bytes to several thousand, so no one back-off suits all. Each try counts its own bytes, and the pause after it follows from them.

Three faults were found by running the real thing:

- **UDP that passes only small packets.** Pings and acknowledgements got through, so the connection was never silent, and never moved a row. It now ends when
  packets of the least size are lost eight rounds running while smaller ones are acknowledged (`black_hole.rs`).
- **`patchy` by TCP** had delivered 440 kB after two and a half minutes. After an outage TCP delivers a whole window late. Those round trips made the next outage look
  ordinary, so nobody dialled again, while the kernel's own time-out grew to 27 s. Silence on TCP is now judged by the shortest round trip. A tenth of a `return` then
  took 36-38 s, against 32-34 s by UDP.
- **A narrow hop with ICMP blocked** hung TCP for good, since Linux does not probe for the MTU by default. Segments now always fit 1280.

**TCP won races that it should have lost.** A proxy near the tablet takes a TCP connection during an outage and holds its packets, so that it is
ready a round trip or two after the link is. It then replaced the silent connection by UDP, and was itself replaced three seconds later. A finished handshake
by TCP now waits a probe's interval and a round trip for that connection. We ran 100,000 rows on `patchy` through a relay in user space that passed both, three
times each. The link was up for 83-95 s before and 65-66 s after, against 64 s by UDP alone. The bytes were 1.43-1.67 times a steady link's before, and 1.04 after.

## The shaped link

The emulator passes only UDP, and the kernel that we had lacks netem. So two TUN devices hand IP packets to the emulator's model (`ShapedCable`), and the
kernel's TCP meets the same rate, queue and loss as QUIC does. [docs/benchmarks.md](benchmark-runs.md#where-udp-is-blocked) has the figures of `fallback`.

## Left open

- With UDP blocked throughout, `fallback` misses its target by about a second in two runs of three. The transfer is not the cause, since blocking half way costs less.
  A SYN waits up to 2.4 s, and the handshakes take four round trips. We suspect too that Linux starts a connection which has lost SYNs with a window of one segment.
  Connecting afresh in that case showed no gain in short runs, was not measured in long ones, and is not kept.
- Only Basic authentication is spoken to a proxy.
