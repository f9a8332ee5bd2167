# The main job, and the number to watch

**Problem.** A database that speaks SQL, works offline and syncs can be tuned for many things, and they pull against each
other: quick local commits want few keys for each row, cheap reconciliation wants more.

**How we knew what matters.** Harrowgate's crews commit about 20 transactions a minute, which any engine manages. What they
wait for is the depot: 300,000 changed rows after a week, over a poor link, with 74 other tablets arriving at the same time.
The issue trackers of the systems nearest to ours say the same. Their commonest complaints are a first sync of hours that
freezes the application, sync that slows as the data grows, transactions that arrive torn, and sync that is stuck after a heal.

We ran two of them on 300,000 changed rows with no link limit (one shared 32-core machine, synthetic data, before any of
Siding existed):

| | bytes | time | the local writer meanwhile |
| --- | --- | --- | --- |
| cr-sqlite 0.16.3, one transaction | 21.7 MB compressed | 8 s to read, 35 s to apply | blocked for 34 s |
| cr-sqlite, small batches (not atomic) | the same | 8 s + 47 s | p99 60-80 ms, max 362 ms |
| PostgreSQL 15 logical replication (one way, no merging) | 72.3 MB | 8.7 s | max 28 ms |

**Choice.** The main job is resync. The number is the time from link-up until both sides' queries show everything, for the
slowest tablet of a group. Correctness comes before it, and it comes before the speed of local SQL.

**The target** is 20 s for one tablet on 5 Mbit/s with a 200 ms round trip and 1% loss. It comes from the link: changed cells
sent column-wise took 18.9 bytes a row in a trial, against 29 row-wise, 65 as whole binary documents and 106 as JSON. Allowing
28 bytes with all overheads, 300,000 rows need 13.4 s of that link, which leaves about 6 s for redialling, finding the difference
and merging. [docs/benchmarks.md](../docs/benchmarks.md) has what was reached.

**What it costs.** Every row written also writes an entry in the sync order and adds to a few range summaries, and every row
carries its stamps. A local commit does more work than PostgreSQL's for that reason.
