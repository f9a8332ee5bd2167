# RESYNC-9 and RESYNC-10: work stayed on a poor link beside a fast one

Found by an independent model-run test of resync in 0.4.0.

**How they showed.** A tablet reached the yard while a large value (9) or its upload (10) was crossing at 250 kbit/s. The yard's link stayed idle for minutes.

**Cause.** Both gave up a link only if it stalled. An idle link's rate is unknown, so nothing could tell that it was better.

**Fix.** The idle link is tried, and takes over if it is three times as fast. For a value with over 10 s to go, the trial is to read on over that link (`blobs/window.rs`). An upload cannot be taken back, so after 15 s the waiting link
sends padding (`net/src/peer/uploads.rs`). Comparing round trips would have cost nothing, but misses a fast link that is far away. Starting after a fixed wait would halve the rate of two depots behind one poor link.

**Tests.** `cases_sync_fast_peers.py`.

**Cost.** A trial wastes a window of a value, at most every 40 s. A long upload sends 16 to 256 kB to each waiting depot every five minutes.
