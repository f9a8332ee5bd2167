# STORE-131: a depot that had taken an offer refused every caller

This came with the fix of [STORE-15](store-13-two-damaged-nodes.md), and was found by attacking it.

**How it showed.** Two depots could not start. The one that called made the offer, and was killed before its copy was in. From then on the other refused it, as it would have a sound depot, until an operator restarted it.

**Cause.** A depot that has taken an offer lets in only depots, and asked its roster who is one. That is empty until a copy is in, so only the addresses in `--peer` passed. For the same reason a sound depot
that had called did not count as a supplier, and its copy could be thrown away for a trial.

**Fix.** The peer's credential counts too (`is_from_depot` and `leads_to_depot` in `net/src/fleet/mutual_mending.rs`).

**Test.** `offer_that_is_cut_short_is_never_taken_again`.

**Cost.** None.
