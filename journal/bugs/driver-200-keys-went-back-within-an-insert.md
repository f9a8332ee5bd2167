# DRIVER-200: keys went back within one INSERT

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** SQLAlchemy 2.0 sorts the keys that a flush returns, and gives them to its objects in that order. At the end of a tablet's share, it committed photographs under the wrong defects.

**Cause.** At the end of the range a node goes round to the values that it has borrowed or passed over, also in the middle of a statement.

**Fix.** An INSERT of a `VALUES` list with `RETURNING` knows how many values it needs. In a narrow lane it takes them all at once, and hands them out in order.
Failing and repeating the statement was rejected: one that is larger than a loan would never succeed, and would use the sequence up. Never going round would waste most of a small sequence.

**Tests.** `--case DRIVER-200`.

**Cost.** Such a statement uses up the values of all its rows even if it fails at the first. The founder's 1, 2, 3 is as it was.
