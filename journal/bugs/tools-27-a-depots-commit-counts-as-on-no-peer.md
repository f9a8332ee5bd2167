# TOOLS-27: a depot's commit that was handed on twice counts as on no peer

**Found by** an independent model-run test of the fixes for readiness and receipts.

**Cause,** by reading. Since REGION-6's fix a former holder's mark does not count, and a depot among depots makes no enquiry.

**Fix.** A regional depot enquires about the scopes that it has given up, as a tablet does.

**Test.** `depot_counts_a_commit_that_was_handed_on_twice_as_on_no_peer`.

**Cost.** One standing enquiry for each such depot. It was not measured.
