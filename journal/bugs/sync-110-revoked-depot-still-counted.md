# SYNC-110: `reached_depot()` was true for work on a depot that knew it was revoked

**How it showed.** A depot was retired and revoked, and left running. Its status said that its commits reach nobody. A tablet that reached no other depot went on delivering to it, and said that all of its work was on a depot.
A strict tablet went on committing.

**Cause.** A revoked node is refused before it gets the record, so it could not pass that on. It kept the refusal to itself. It made no more statements for nodes behind a hub, but did not take the earlier ones back.

**Fix.** A node says in its hello, and whenever that changes, whether it has been dismissed (`net/src/fleet/standing.rs`). Its peers keep that through restarts, and treat it as a depot that has left: it does not count for
`reached_depot()`, for attachments or for a strict commit, and no scope is handed over to it. They go on syncing with it. Its statements say that it has nothing. It counts again when it says so, or vouches for something.

**Tests.** The cases `reached_depot_counts_a_depot_that_knows_it_is_revoked`, `reached_depot_behind_a_hub_counts_a_depot_that_knows_it_is_revoked`,
`reached_depot_hears_through_a_hub_that_its_depot_has_joined_again` and `strict_commit_counts_a_depot_that_knows_it_is_revoked`.

**Cost.** A field in the hello, a notice, and a local record. A strict node whose required peer is revoked refuses commits as soon as that peer knows.

The flag has since become a [signed expulsion](prom-81-shut-out-on-the-word-of-an-emptied-depot.md).
