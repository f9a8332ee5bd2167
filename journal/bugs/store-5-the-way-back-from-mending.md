# STORE-5 and STORE-6: a damaged tablet that still worked locked its crew out

**How it showed.** A tablet with one bad block met its depot and set its database aside. The copy did not fit (5), or the link went after three seconds (6). It refused logins from then on.

**Cause.** Setting a database aside was final. And the node asked for room for one copy, although the copy is there three times over before it is merged.

**Fix.** A database that could still be used is put back if no peer has been heard for 15 s, if none has got any further for 90 s, or if the copy or the salvage does not fit
(`repair/reprieve.rs`). The next attempt waits for a connection that has lasted, for twice as long each time and ten minutes at most. After a lack of room it also needs a quarter more room.
The first needs as much free as the database takes (STORE-24). The salvage no longer copies any file (STORE-8).

**Tests.** `mending_locks_node_out_for_lack_of_room`, `copy_that_turns_out_not_to_fit_is_given_up`, `brief_contact_locks_damaged_tablet_out`, `tablet_that_went_back_is_mended_later`.

**Cost.** A node with between one and about two and a half times its database free makes one vain attempt.

**What is left.** Logins are still refused for as long as the copy keeps coming, which on a slow and steady link is long. Curing that means fetching the copy beside the database in use, which has not been tried, for lack of time:
it needs a second store and a second set of sessions in one process. Giving the copy up sooner is no cure, since such a tablet would then never be mended.
`slow_copy_locks_a_damaged_tablet_out` is expected to fail.
