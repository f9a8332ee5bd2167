# PLUG-2: a regional depot has no feed and no history while it is promoted

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After `siding.set_all_scopes`, and until the other scopes have come, `siding.feed_position()` fails with `55000`. A running export takes that for lasting, and exits. An update that a tablet delivers meanwhile gets no entry in the history. Both work while the same depot gains the same rows by `set_scopes`.

**Cause.** The node stops being regional as soon as it hears of its new role (`review` in `net`, which calls `set_regional_depot`), but does not hold everything yet. `records_everything` in `store/src/history/recording.rs` wants one or the other.

**Fix.** A depot that is promoted keeps the flag, which does no harm once it holds everything.

**What is left.** A regional depot that has just repaired itself has no feed for 10 to 30 ms after it takes logins.

**Tests.** `--case PLUG-2`.
