# SUSPECT-1: a promoted depot revoked the head office before its copy was in

**Found by** an independent model-run test of regional depots.

**How it shows.** It needed no `force`, and the depot then answered 0 of 50,000 rows.

**Cause.** The guard counted full depots by their role.

**Fix.** The calling node counts itself only if its store holds every scope. A call on a third depot still counts the promoted one, and attachments are not waited for: full depots do not state that their copy is complete.

**Test.** `last_full_depot_is_revoked_before_a_promoted_one_has_its_copy`.

**Cost.** None known.
