# SYNC-290: a move writes records for each scope that its row has visited (open)

**How it shows.** A row goes through 39 scopes. Each move writes as many items and cells as the second did, but up to three more heads for each earlier scope. Nothing is lost or wrong.

**Cause.** The [departures and clearances](../borders.md) that keep a transaction whole are written for every scope where the row has lived.

**Test.** `a_move_writes_no_more_heads_for_the_scopes_that_the_row_has_visited` is expected to fail. No fix was tried.
