# USHER-1: a seeded tablet refuses the fleet's logins while its depot is written to

**Found by** an independent model-run test of the changes of rights.

**How it showed.** Over a link of 600 ms, a tablet began from a seed while a client of its depot inserted five rows a second. It synced, and called the application's password wrong
until the writes stopped. In an idle fleet `siding.wait_for_sync()` was true about two seconds before the login worked, so a tablet that followed the manual and then left had no login offline.
0.7.0 does neither.

**Cause.** A seed now leaves the verifiers out, but has the heads that cover them (`backup/src/save.rs`). So only an audit's repair brings them. That needs both nodes to have the same heads
for two round trips, and `wait_for_sync` does not wait for it.

**Open.**

**Tests.** `--case USHER-1`, and the controls in `cases_seeds_logins.py`.
