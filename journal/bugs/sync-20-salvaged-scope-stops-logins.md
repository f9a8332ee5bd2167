# SYNC-20: a tablet whose database had been replaced took no logins while it could not hand a scope over

**How it showed.** A tablet had lost a scope that its regional depot could not take. Its database was damaged and replaced, and it then said for ever that it was joining the fleet.

**Cause.** The salvage brings the lost scope back, so that it can be handed over. That scope is older than the rest, so logins waited for the hand-over.

**Fix.** If no connected peer holds such a scope, the node hides it, as for SYNC-5, and answers.

**Test.** The case `salvaged_scope_that_nobody_takes_stops_logins`.

**Cost.** None.
