# ACCESS-8: a tablet dismissed the entries of a `down` table

**Found by** an independent model-run test of access.

**How it showed.** `siding.dismiss` and `siding.dismiss_update` on a tablet ended entries fleet-wide.

**Cause.** They did not ask whether the table is writable.

**Fix.** All four kinds of dismissal ask now.

**Still open.** Only the tablet enforces `down`. A depot cannot: a write made before the tablet heard of the mode counts, tablets pass on depots' writes, and a cell's author is not signed. That would take a signature on every row.

**Tests.** `--case ACCESS-8`.

**Cost.** None.
