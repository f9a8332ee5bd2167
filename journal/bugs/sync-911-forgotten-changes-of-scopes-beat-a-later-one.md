# SYNC-911: forgotten changes of scopes beat a later one

**How it shows.** `siding.set_scopes` succeeds on a restored depot. When that depot hears again of its own earlier calls, the tablet goes back to their scopes, with no warning. All nodes agree, and no row is lost.

**Cause.** A change was numbered one above the greatest that its signer had, and the greatest wins. So the longer history beat the later call. By the code, the same held for two depots that are apart.

**Fix.** The number is at least the clock's seconds, up to a ceiling. A clock that is ahead, or more than one change a second, takes a node's numbers ahead of the time.
Until that has caught up they count as before, and can still repeat ([SYNC-910](sync-910-an-old-hand-over-counts-for-a-new-change.md)).

**Test.** `a_restored_depots_change_of_scopes_beats_those_that_it_forgot`.

**The rest.** An independent model-run test showed an older call winning in silence, by a clock five minutes fast or by being made 20 times. No order of numbers or times can mend that, since depots that are apart share
no clock. So each change now names the changes that its signer had seen, and one that loses to a change which does not name it is listed in `siding.conflicts` as `scopes`. That costs one more cell for each change, and
a pass over the members for each reading of the list. It is also listed when the later call has won. The tests are in `cases_sync_scope_order.py`.
