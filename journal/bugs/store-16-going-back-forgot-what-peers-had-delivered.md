# STORE-16: a depot that went back to its damaged database forgot what tablets had delivered meanwhile

**How it showed.** A depot was mending, and lost its link to the other depot. A tablet handed a scope over to it and dropped its own rows. The depot then went back, and the
tablet's last commit was on no node. In the same way `siding.reached_depot()` was true on a tablet whose commits the depot was about to forget.

**Cause.** The fix of STORE-6 throws the new database away, because no client has written to it. But peers had, and relied on it.

**Fix.** A node that may still go back says so in its hello. Until it says that it has joined, peers hand it no scope and count no commit as delivered to it, and it signs no answer to an enquiry.
It still takes their rows, which may fill holes in its salvage.

**Tests.** `scope_handed_to_a_depot_that_goes_back`, `reached_a_depot_that_goes_back`.

**Cost.** The hello has one more field, which changes the peers' protocol. The end of a mending starts one more round with each peer.
