# TOOLS-25: a former holder's mark counted again

**Found by** an independent model-run test of the fixes for readiness and receipts.

**How it shows.** A depot that had given a scope up was given it back while it was down. A tablet with the only copy of a commit then said that it had reached a depot.

**Cause.** REGION-6's fix only hid the mark while the depot lacked the scope.

**Fix.** The mark is taken back for good when the node sees that its peer has given the scope up.

**Test.** `reached_depot_counts_an_empty_depot_that_is_given_the_scope_back`.

**Cost.** None known.

**Open.** A tablet that hears of both changes at once never sees the depot without the scope, and believes it until it reaches that depot. Counting only copies that are stated as complete would mend that, but would also make the answer false for a new depot that has the work.
