# CLIENT-11: a column that came back ended the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A column was dropped and added again around a round's start, and the export exited.

**Cause.** The catalogs were equal before and after, so the error was taken for lasting.

**Fix.** The catalogs are also read just after the snapshot. If the depot still lacks a name, and has moved on, the round is made again.

**Tests.** `--case CLIENT-11`.

**Cost.** One more query of the catalogs in each round that has changes.
