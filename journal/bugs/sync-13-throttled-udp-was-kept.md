# SYNC-13: UDP that was policed to a trickle was kept beside an open TCP path

**How it showed.** With UDP at 32 kbit/s, a backlog that TCP carries in a second took minutes.

**Cause.** Only silence made a node leave UDP, and any answered handshake made it return.

**Fix.** When a large batch has moved at under 40 kB/s for 8 s and has far to go, the caller connects by TCP. It stays there until the batch has crossed if that is twice as fast, and otherwise returns after 8 s and does not try again for half an hour.

At first only rows counted. Each read of a large value now says how much is to follow, so both ends know of such a backlog too.

**Tests.** The three `SYNC-13` cases.

**What is left.** A stream of small commits does not set it off until it has piled up into a large batch. Nor does UDP that is policed to more than that speed.

**Cost.** On a link that is slow for both, a long transfer pays for two handshakes and what was in flight, once in half an hour.
That now holds for photographs too. `Read` has a new field in the peers' protocol.
