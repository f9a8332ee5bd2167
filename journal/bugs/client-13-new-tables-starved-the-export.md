# CLIENT-13: new tables starved the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A first copy never ended beside a job that made two tables a second.

**Cause.** Any difference in the catalogs threw the round away.

**Fix.** Tables that are newer than the snapshot are left to the next round.

**Tests.** `--case CLIENT-13`.

**Cost.** As for CLIENT-11.
