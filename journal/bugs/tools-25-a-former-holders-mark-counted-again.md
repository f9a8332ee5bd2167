# TOOLS-25: a former holder's mark counted again

**Found by** an independent model-run test of the fixes for readiness and receipts.

**How it shows.** A depot that had given a scope up was given it back while it was down. A tablet with the only copy of a commit then said that it had reached a depot.

**Cause.** REGION-6's fix only hid the mark while the depot lacked the scope.

**Fix.** The mark is taken back for good when the node sees that its peer has given the scope up.

**Test.** `reached_depot_counts_an_empty_depot_that_is_given_the_scope_back`.

**Cost.** None known.

**Both changes at once.** A tablet that never saw the depot without the scope still believed it. Counting only copies that are stated as complete was rejected, since it makes the answer false for a new depot that has the work. Now a tablet notes the latest change of each depot's scopes. If that changes while the two are not connected, it forgets what the depot had, and asks again. `reached_depot_counts_an_empty_depot_if_it_hears_of_both_changes_at_once` fails without that. It costs a false `reached_depot()` until some depot answers, also where the change only added a scope.

[PROM-3](prom-3-reached-depot-wrongly-true.md) has the same fix for a scope that placement sheds and takes on again.
