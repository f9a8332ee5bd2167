# CORE-454: additions are listed in several running totals

**Found by** an independent model-run test of the second fix of [CORE-270](CORE-270-additions-race-with-their-forwarding.md).

**How it shows.** Twelve sessions of a restored tablet add to their own rows while the table's first move arrives. A row then gets several entries whose totals overlap. Up to 6,523 were counted or listed for 3,693 additions. That happened in 4 runs of 6, and in 5 of 5 before that fix.

**Cause,** by reading. The author's forwarding gave up while its sessions held the table. Each later tally of the old id, a running total, was then taken to the depots' scope under an id of its own.

**Fix.** [A depot forwards the writes](../claims.md), with no lock, and ends every entry that the forwarded tally includes.

**Test.** `--case CORE-454`, which now also demands that every addition counts.
