# SYNC-911: forgotten changes of scopes beat a later one

**How it shows.** `siding.set_scopes` succeeds on a restored depot. When that depot hears again of its own earlier calls, the tablet goes back to their scopes, with no warning. All nodes agree, and no row is lost.

**Cause.** A change was numbered one above the greatest that its signer had, and the greatest wins. So the longer history beat the later call. By the code, the same held for two depots that are apart.

**Fix.** The number is at least the clock's seconds, up to a ceiling. A clock that is ahead, or more than one change a second, takes a node's numbers ahead of the time.
Until that has caught up they count as before, and can still repeat ([SYNC-910](sync-910-an-old-hand-over-counts-for-a-new-change.md)).

**Test.** `a_restored_depots_change_of_scopes_beats_those_that_it_forgot`.
