# VERGE-2: commits in many periods count as delivered only once the head office is back

**Found by** an independent model-run test of moves, periods and delivery.

**How it showed.** A tablet has two regions, each with a depot of its own, and the head office is down. It updates 20 weeks of rows in one region, and then in the other. Each commit is whole on its depot, but `siding.reached_depot()` stays false, against D73. With 10 weeks it is true at once. 0.7.0 has it too.

**Cause.** Read, and the control agrees. Commits of over 16 scopes share the trail of `ANY_SCOPES` (`trail_for` in `store/src/delivery/unsynced.rs`), and each period counts as a scope. A mark stops at the first stretch that its peer lacks, and that trail has no parts (`Trail::divided_scopes`). So only a depot of both regions can ever move past the second commit.

**Open.**

**Tests.** `--case VERGE-2`. Control: `commits_in_few_periods_count_as_delivered_to_two_regional_depots`.
