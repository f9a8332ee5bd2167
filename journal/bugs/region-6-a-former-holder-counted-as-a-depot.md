# REGION-6: `reached_depot()` counted a depot that had given the scope up

**Found by** an independent model-run test of regional depots.

**How it shows.** East handed a scope to west, which was lost. The tablet heard of both, had the only copy, and still said true.

**Cause.** A depot's mark counted in every scope, whatever it held now.

**Fix.** A peer's mark counts only for commits in scopes that the roster still gives it. The tablet's enquiry already goes to the present holders, whose answer turns it true again.

**Test.** `reached_depot_counts_a_depot_that_has_given_the_scope_up`.

**Cost.** After a hand-over the answer is false until a present holder has answered.
