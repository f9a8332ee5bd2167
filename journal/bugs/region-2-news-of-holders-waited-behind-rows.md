# REGION-2 and REGION-3: news of the depots waited behind rows

Found by an independent model-run test of 0.4.0.

**How it showed.** A returning tablet never synced once its scope had moved to another depot. A new depot never joined through one that lacked its scope.

**Cause.** The batch that named the holder, or had its address, was held back for rows that only that holder had.

**Fix.** Tunnels and calls go by the membership as it will be with the held batches (`net/src/fleet/depot_news.rs`). It gives no rights. More introductions would have needed a message for addresses too.

**Tests.** The cases of both bugs in `cases_regional_stalls.py`.

**Cost, and what is left.** Each judgement of a held batch with such news reads the addresses.
