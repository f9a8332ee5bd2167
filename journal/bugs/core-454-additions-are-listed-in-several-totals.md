# CORE-454 (open): additions are listed in several running totals

**Found by** an independent model-run test of the second fix of [CORE-270](CORE-270-additions-race-with-their-forwarding.md).

**How it shows.** Twelve sessions of a restored tablet add to their own rows while the table's first move arrives. A row then gets several entries whose totals overlap. Up to 6,523 were counted or listed for 3,693 additions. That happened in 4 runs of 6, and in 5 of 5 before that fix.

**Cause.** It was not traced, and no fix was tried.

**Test.** `--case CORE-454` is expected to fail. It is run by hand, because it can miss the race.
