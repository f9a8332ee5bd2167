# Finding a crew on a hotspot

**Problem.** Tablets in a tunnel share a hotspot, and have no depot and no addresses. The hotspot may be anybody's, so a stranger on it must learn
nothing but that a node is there. Announcing was the easy half. The hard half was our handshake: TLS showed the listener's key to whoever called, and
the dialler showed its key, name and scopes to whoever answered.

## Hiding the keys

All of these were reasoned, and only the last was built.

| option | |
| --- | --- |
| A MAC under a fleet secret in the announcement, to filter whom to call | It does not stop a stranger from calling. One who plays it again learns who answers, and so who is of that fleet. |
| A MAC in the ClientHello's server name | QUIC's first packet can be read by anybody, and the MAC is not bound to the key share. A stranger plays it again with a share of its own, and gets the key. |
| Throwaway TLS keys, with the real ones proved in the greeting | Sound, but it adds a round trip or a second authentication protocol of our own. |
| TLS's external pre-shared keys | The standard way. rustls has no interface for them. |
| **Mix the secret into the result of X25519** | rustls takes a custom key exchange. It costs 16 bytes and no round trip, and nothing else in TLS changes. |

The secret is the fleet's id, which every member and every invite has already, and which a stranger could learn only from the handshakes that are now
closed. A secret of its own would have changed the invite, and would still be known to a revoked tablet.

It applies to every call, not only with `--discover`. A node that is called by address may be on a hotspot too, a hotspot's owner can answer at the depot's
address, and one mode is less to get wrong than two. The price is that a listener no longer hears from a node of another fleet, and cannot tell it why it
is refused. The dialler finds that out by itself, from a confirmation in the listener's share.

With that, announcements need say nothing at all. A node calls whatever it hears of, once, and remembers the other fleets for an hour.

Three smaller faults turned up in reading our own code:

- A query lists the names that its sender knows. Kept from one network to the next, they would show where a tablet had been. Neighbours now belong to one visit.
- A listener derives connection ids from a secret and the caller's address, so a repeated call got the same id for a whole run. The secret is now renewed with the name.
- "This node dialled" stood for "the operator named this peer" in three places. A tablet with more scopes would have counted as a depot in
  `siding.reached_depot()`, and an expired invite would have been let in. `Line::is_named` now says so.

A watcher can still follow a connection that moves to another network, by its connection id.

## Which DNS-SD

We read mdns-sd 0.23, and did not build on it. Its cache has no bound, so any stranger could fill a tablet's memory. It has a thread that lists the interfaces
every 5 s, and its queries back off to an hour, which is too long for two tablets that come within reach unannounced. We parse with simple-dns, and keep about
300 lines of responder whose only state is one bounded table. The tests read its announcements with python-zeroconf.

Idle, with two nodes in namespaces for four minutes, discovery added 0.7 MB a day on the local network to the 1.9 MB of the connection itself.

**What went wrong.** A node with two interfaces sometimes never heard its neighbours' answers: 2 runs in 10 of one test. Each interface has a socket on port 5353,
and we had set `SO_REUSEPORT`, as most examples do. We believe that Linux then picks among those sockets by a hash, though only one has joined on that interface.
With `SO_REUSEADDR` alone, none of 30 runs failed.

s2n-quic's addresses have no scope id, so a neighbour that has only a link-local IPv6 address is called by TCP.
