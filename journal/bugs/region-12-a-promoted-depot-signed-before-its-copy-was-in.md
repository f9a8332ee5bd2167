# REGION-12: a promoted depot had an author delete its photographs

**Found by** an independent model-run test of regional depots.

**How it shows.** A tablet returned to a depot that had just been given all scopes, and deleted five photographs that no other node had.

**Cause.** `would_see` went by the depot's rights, so a row that it had yet to fetch passed for overwritten.

**Fix.** It goes by the scopes that the snapshot shows.

**Test.** `promoted_depot_has_an_author_delete_undelivered_photographs`.

**Cost.** Such photographs wait for the depot's copy.
