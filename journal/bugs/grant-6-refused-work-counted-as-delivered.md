# GRANT-6: refused work counted as delivered

Found by an independent model-run test of the office's view.

**How it showed.** A tablet was reassigned and distrusted while it was offline. The office refused its work and said that it had delivered, and a wipe erased the only copy.

**Cause.** The wait for a hand-over ended when the old rights lapsed.

**Fix.** [The author's word](../the-authors-word.md): no node is marked until it says that it owes nothing from before that time.

**Tests.** `tablet_whose_work_is_refused_for_lapsed_rights_has_not_delivered`, and `tablets_are_destroyed_as_soon_as_the_office_says_that_they_have_delivered`.

**What is left.** The word needs 0.8.0 on the author and on the peer that marks it.
