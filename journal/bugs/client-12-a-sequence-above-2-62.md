# CLIENT-12: a sequence above 2^62 gave no value

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After the import of a `bigserial` that stood at 5e18, every insert in the fleet failed with `2200H`.

**Cause.** Lanes cover at most 2^62 values, and the last tier has twice as many.

**Fix.** A `setval` beyond the lanes lays them over the rest, as it does at the end of any other tier. No layout that had values changes.

**Tests.** `--case CLIENT-12`.

**Cost.** Not measured.
