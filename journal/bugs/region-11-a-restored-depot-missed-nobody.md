# REGION-11: a restored depot showed a dead depot's copies as complete

**Found by** an independent model-run test of regional depots.

**How it shows.** After a restore, `siding.placement` did not show a stopped depot as `absent`.

**Cause.** A depot missed only those in its `last-seen` file. The report guessed that backups lack that file. They have it, but it is written up to 2 s late, and knows nothing of depots that joined after the backup.

**Fix.** At its first review a depot also expects every advertised depot, since it calls them all. Expecting every depot was rejected: one that is three hops away would be marked absent after each start.

**Test.** `restored_depot_shows_a_dead_depots_copies_as_complete`.

**Cost.** None known.
