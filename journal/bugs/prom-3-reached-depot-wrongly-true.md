# PROM-3: `reached_depot()` was true for work that no depot had

**How it showed.** It stayed true after the only depot was restored. It counted a mate's tablet that held one region more. It forgot
commits that a mate returned to a folder which had been put back.

**Cause.** The count of unsynced commits only ever went down, and did not remember who had cleared it. Any called peer with more scopes
passed for a depot.

**Fix.** The store keeps, for each peer, how far that peer was last seen to have this node's commits (`store/src/write/unsynced.rs`).
Each comparison of heads moves that mark back if the peer has lost something. The answer is worked out when it is asked for, from the
marks of the nodes that are depots in good standing then. Own writes that come back in a merge count too. A depot is a node that holds
everything or may invite. Behind any other peer, the node sends a signed enquiry, which depots answer with signed statements of their
heads for as long as it stands (`net/src/fleet/delivery.rs`).

The store first knew a backup, whose own writes are not "returned", by its local keys. SEC-5's fix gave ordinary merges such keys too, and so brought the third form back. A backup now says that it is one.

**Tests.** The three cases `reached_depot_*` of `cases_promises.py`, and those of `cases_delivery.py`. `tablets_are_wiped_under_load` is run by hand with many seeds. It destroys a tablet
at the moment when it says true, after its depot was restored, lost or revoked, with and without a regional depot in between. 737ac3f fails it.

**Cost.** The disk format of the count changes, and the peers' protocol has three new notices. Each commit writes about 100 bytes more.
Behind a regional depot that may not invite, the answer now waits until a depot has the work. A node that is connected to no depot
that holds everything gets a statement of about 130 bytes from each depot that it can reach, up to ten times a second while it commits.

**What is left.** Old commits are counted in stretches, so a count that has been taken back can be too high. Returned writes count as
one commit. A depot that is restored while this node cannot reach it is believed until the node hears of that.

No fix for that is possible. Take two runs in which the tablet delivers and then loses its link, and in one of which the depot is then restored. The
tablet receives the same bytes in both, so it gives the same answer. To say false in both, as with a lease, would make the function useless offline, and
the restore could still come just after the wipe. Asking for two depots only moves the fault to two restores, and is never true with one depot.
`reached_depot_stays_true_while_a_restored_depot_is_out_of_reach` shows it, and is expected to fail.

## A placed scope that is shed and taken on again

A model-run test on real nodes reproduced it. The depot shed the scope to another, which was lost, and then took it on empty. A tablet that heard of all this from a mate still said true.
The argument above does not cover this, since the tablet does get news.

**Cause.** Each of a depot's statements replaces the last, so its scopes looked as they had before.

**Fix.** A depot that takes a scope on again overwrites one more cell in its row. A tablet treats a new time there as a change of scopes, as in [TOOLS-25](tools-25-a-former-holders-mark-counted-again.md).

**Tests.** `reached_depot_counts_a_depot_that_has_shed_and_retaken_the_scope` and `a_depot_says_each_time_that_it_takes_a_scope_on_again`.

**Cost.** The cell does not name the scope. So each tablet that is not connected to that depot says false until some depot confirms its work. A retaking under 0.4.0 left no cell.

## A third attempt, for 0.6.0

The case asks for false, offline, after a restore that sent the tablet nothing. Three ways were tried on paper. A lease that runs out passes the case, but so it does in the run with no restore,
where D7's cases and every offline application need true. A restored depot could refuse to start until it has told each tablet, but the folder is gone before it starts. And the depot could promise only what a backup has,
but that is another function, and it is now [`siding.is_safe()`](../letting-go-of-a-copy.md). So the proof stands, and docs/guarantees.md states the limit. The case now passes: `is_safe()` is false throughout, `reached_depot()` stays true, and the row is delivered again.
