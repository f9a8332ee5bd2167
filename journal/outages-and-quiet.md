# Outages, new addresses, and keeping quiet

**Problem.** Three complaints from the field had one root: our only way to ask "are you there?" was a QUIC packet.

- A tablet whose depot did not answer sent a handshake of 1,228 bytes every 400 ms: 323 MB a day. At 16 kbit/s that alone is more than the link carries.
- An idle one sent a ping every second: up to 20 MB a day for each peer.
- A connection ended after 5 s of silence, and at its fifth change of address, which is all that s2n-quic allows. Each change before that started the
  congestion controller afresh, and a dialler stayed tied to its first local address.

The budget is 115 bytes a second unanswered, with the tries by TCP; 23 idle; and two wake-ups a second for the whole process.

## A router beneath QUIC

| option | |
| --- | --- |
| Let connections die, and make a new one cheap | Reasoned. Each outage then costs a handshake, a comparison and a slow start, which is over 2 s of `patchy`'s 15. |
| Patch s2n-quic to forget old paths | Reasoned. It means carrying a fork, and leaves the other two faults. |
| Our own event loop on `quinn-udp` | Reasoned. One thread would do a depot's system calls and its encryption, which two share now. |
| **Wrap the endpoint** | s2n-quic's I/O is a trait, so a wrapper sees every datagram and keeps the batched system calls. It serves the WebSocket too. |

The wrapper (`transport/router.rs`) gives each connection a made-up address that never changes, and puts the real one on each packet. A connection id names
its route, and the route follows the newest authentic packet. QUIC never sees a move, so its window and round trip carry over. One socket serves IPv4 and
IPv6, so the same holds between them.

Two things that QUIC would have done had to be decided again:

- **A new path may take smaller packets.** Finding a black hole took QUIC 6-8 s. After a move to another host, or two answered probes with no acknowledgement,
  the router gives QUIC a buffer of 1,200 bytes, for the rest of the connection. By arithmetic that costs 0.5% more bytes. Growing again was not built.
- **A new address is not challenged.** That would hold the depot's direction back for a round trip after each outage. Only a member is sent more than a few packets,
  and no more than a window before it counts as silent. [security.md](../docs/threat-model.md#limits-on-peers) says so.

## Probes of four bytes

The router also speaks datagrams of its own (`transport/probe.rs`), of which the IP and UDP headers are seven eighths. They have no MAC, which would not
fit the idle budget, so they decide nothing: they only say when a QUIC packet is worth sending.

**In an outage** the connection is muted, so QUIC's retransmissions cost nothing, and probes go out instead. An answer has come through the same queues as the data, so
it proves that all that is unacknowledged is lost. The controller writes that off and sends a whole window at once. This replaced pings that passed a full window
every 100 ms, and handshakes beside the silent connection. A deep queue cannot trigger it, since the answer waits in that queue too.

**With no connection**, a handshake is begun only when a probe is answered, one at a time, and is timed by that probe's round trip. Only a node that has just started
sends one unasked. Failed handshakes back off with jitter, and no two nodes' probes are in step. A limit on a listener's answers was considered as admission control,
and rejected: a flood of probes would then shut everyone out.

**When idle**, the obvious design is a ping every 15-25 s. It breaks a promise: a restored depot waits only two seconds for its callers to tell it that it is old. So
the dialler sends a keepalive every 1.92 s, which is *not answered* unless the listener does not know it. That is 17 bytes a second, and it also shows within 2 s that a NAT has
rebound, so that the depot can push. The price is that a mobile radio never sleeps; by reasoning it would sleep little with pings 15 s apart either. `set_sync_mode('paused')` is the way to save it.

**On a slow link** the first window was 70 kB, which is 35 s of `dire`. It now shrinks when the handshake was slow, and the least window follows the rate.

## What else woke a tablet

`siding-lab quiet` lists the wake-ups of each thread.

| | now |
| --- | --- |
| Tokio's timers wake their thread at each level of the wheel: up to three times for one sleep | What an idle node waits for uses a `timerfd` (`platform.rs`), with Tokio's as the fallback. |
| The collectors of tombstones and large values, the review of partners, visits to resting links | They wait for a change. Each run also started a thread, whose memory woke jemalloc's three more times. |
| An audit every 15 s | Only after a change. |
| A try by TCP that was refused woke two threads about ten times, every 4 s | It stays on one thread, keeps a name's addresses for a minute, and wakes nobody if it fails as the last did. |
| RocksDB flushes its info log every 10 s | It has no setting for that, so it stays. |

A wrong guess: that an audit is needless while the *dialler* has not changed. Four simulations failed at once. A listener can be repaired by a third node without its
heads moving, and the dialler never hears of that. The listener now keeps the last audit and looks at it again after its own changes, which costs no bytes.

## What it costs

The figures are in [benchmarks.md](benchmark-runs.md#bad-links-and-a-quiet-tablet). The router costs a transfer nothing that we could see: `goodput` with 4.3 MB up and 1.5 down on
`poor` had a median of 7.80 s over 12 seeds, against the 7.76 s that was recorded before.

Probes first left every 640 ms. That left too little of the two wake-ups for all else, so they leave every 768 ms. A tablet with two absent peers, or with a name to look up, was still at
1.9 to 2.0 a second in its first minute, measured before its peers shared their tries by TCP. A depot is not held to the limit, and woke 3-4 times a second with four idle callers.

The price is about 0.4 s more to find a link when there is no connection to resume: half a probe's interval, and its round trip. We found no way to win that back within the budget. A handshake's
first packet is too dear to send unasked, and faster probes while there is a backlog would be faster probes all week. A real tablet is told of most returns by its system, and skips the wait.
