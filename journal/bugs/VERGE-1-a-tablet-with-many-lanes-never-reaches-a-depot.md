# VERGE-1: a tablet that has written in many periods says for good that its work is on no depot

**Found by** an independent model-run test of moves, periods and delivery.

**How it showed.** Rows are kept for two years. In each of 30 runs, one statement of a tablet writes in 300 periods. `siding.reached_depot()` is true until the oldest period leaves. It is then false, although the tablet is in sync with the head office, and stays so through later commits and restarts. `siding.unsynced` counts all 30 commits, and the status says that the tablet is not safe to wipe. A reassignment ends alike, and so does a tablet that hears of its depot only through a mate. With 25 runs all is well. 0.7.0 has it too.

**Cause.** Read, and the controls agree. An enquiry names only the first 8,192 of a node's lanes (`renew_own_enquiry` in `net/src/fleet/delivery.rs`), and `Store::note_heads` takes the others to be at 0, which puts the marks back. Lanes add up because a commit of over 16 scopes goes on the trail of `ANY_SCOPES`, for which `TrailName::goes_with` is never true. So that trail is closed when a period leaves, and not struck off, and closed trails stay for good. By reading, a tablet that writes in 40 periods with one statement in each daily run gets there in about seven months.

**Open.**

**Tests.** `--case VERGE-1`. The controls in `cases_delivery_many_periods.py` have fewer runs.
