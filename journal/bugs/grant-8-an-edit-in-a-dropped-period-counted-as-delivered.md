# GRANT-8: an edit in a dropped period counted as delivered

Found by an independent model-run test of the office's view.

**How it showed.** A tablet with a late edit joined again at a regional depot that had dropped the edit's period. The office said that it had delivered.

**Cause.** Marks go by regions, and the depot had fetched only some periods of the region.

**Fix.** [The author's word](../the-authors-word.md): no node is marked until it says that it owes nothing from before that time.

**Tests.** `tablet_has_not_delivered_through_a_depot_that_has_dropped_its_period`, and `tablets_are_destroyed_as_soon_as_the_office_says_that_they_have_delivered`.

**What is left.** The word needs 0.8.0 on the author and on the peer that marks it.
