# SUSPECT-1: a promoted depot revoked the head office before its copy was in

**Found by** an independent model-run test of regional depots.

**How it shows.** It needed no `force`, and the depot then answered 0 of 50,000 rows.

**Cause.** The guard counted full depots by their role.

**Fix.** The calling node counts itself only if its store holds every scope. That left a third depot counting the promoted one. So in a fleet with regional depots, a full depot states when it has every scope's rows, and others count it only then. The founder needs no such word. Attachments are not waited for, since a full depot can invite the revoked one again.

**Test.** `last_full_depot_is_revoked_before_a_promoted_one_has_its_copy`, `third_depot_counts_a_promoted_one_only_once_its_copy_is_in`.

**Cost.** None known.
