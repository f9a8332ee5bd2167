# YARD-1: the status says "Safe to wipe: yes" of a tablet with work that no peer has

**Found by** an independent model-run test of the operator's tools.

**How it showed.** (a) The status says yes. The link goes, the tablet commits a row, and the status still says yes, beside "Commits on no peer 1". (b) With two depots the status says yes. Later the tablet has a photograph that no depot has, and `siding.is_safe()` is false. The next status repeats the earlier yes, and nothing limits that answer's age.

**Cause.** Read, and the controls agree. The answer is part of the cached survey (`status/src/survey.rs:151`). A survey of over 250 ms is reused for ten times as long (`:159`), and one of over 2 s gives way to the last one. Asking the depots takes a round trip, and a no for attachments waits for four.

**Open.**

**Tests.** `--case YARD-1`: `status_says_safe_to_wipe_just_after_a_commit_that_no_peer_has`, `status_repeats_an_old_safe_to_wipe_with_a_photograph_on_no_depot`. Controls: `status_says_unsafe_just_after_a_commit_beside_a_fast_link`, `status_says_unsafe_with_a_photograph_on_no_depot_beside_a_fast_link`.
