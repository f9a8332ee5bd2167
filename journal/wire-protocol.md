# The PostgreSQL port: a thread for each connection, and our own codecs

## The problem

A point query takes PostgreSQL 25 µs (16 µs prepared) on loopback, and Siding is meant to be as fast. Most of that is
the round trip, so the connection loop matters. Statements also block: on row locks, on fsync, on a slow client.

## Options

| | point query, simple / prepared | |
| --- | --- | --- |
| pgwire's stock async loop | 13 / 27 µs | cannot push NOTIFY to an idle client |
| pgwire's codecs under our own blocking loop | 11 / 9 µs | the plan we started with |
| our own codecs under our own loop | not measured apart | chosen |

The first two figures are from an experiment before Siding existed, with a parse and a map look-up behind the socket.

We dropped pgwire's codecs after reading them (0.45), for correctness rather than speed. They decode strings with
`from_utf8_lossy`, so a statement with invalid UTF-8 would store U+FFFD where PostgreSQL fails with 22021. And a string
with no terminator reads as an empty one, where PostgreSQL fails with 08P01. Checking each message before handing it
over would have been as much code as reading it: `request.rs` and `reply.rs` are about 300 lines together.

## Smaller decisions (reasoned, not measured)

- **A waiting connection polls its socket and an eventfd.** That is one more system call for each message than a bare
  `read`, and it is how NOTIFY and shutdown reach an idle client with no timer.
- **57P03 is sent before the password is asked for.** `pg_isready` has no password, and takes any request for one to
  mean that the server is ready.
- **When too many connections are logging in, the oldest is closed** rather than the newest refused. A real login takes
  milliseconds, so silent sockets push out each other and not real clients.
- **TLS is offered by default**, with a generated certificate, and SCRAM binds the login to it. libpq takes TLS whenever
  it is offered, so a default client pays for it even on loopback; `sslmode=disable` or `--tls off` avoids that.

## Staying awake for a brisk client

A prepared look-up took about 100 µs, of which the node's own code was 5. The rest was the two processes waking each other. So a
connection whose last message came within 150 µs of our answer now watches its socket for that long before it sleeps. With one
client on 8 cores, pgbench's prepared select-only went from 8,700 to 23,400 statements a second (one run of 2 s each).

At first any two connections could do so at a time. Eight clients then read faster too (178,000 to 274,000), but their TPC-B fell from 5,100
to 3,400. Runs on these virtual machines differ by nearly that much, but we did not take the chance: now it is done only while no more
connections are at work than a quarter of the cores. That is never on a two-core tablet, and a client across a network or one that thinks
between statements never causes it. The price is a busy core while such a client is sending.
