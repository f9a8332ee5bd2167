# GRANT-7: a narrowed depot counted as delivered

Found by an independent model-run test of the office's view.

**How it showed.** A regional depot lost a scope in which it had a commit that no other node had. The office's time for it passed that commit.

**Cause.** Only tablets were expected to have work in scopes that they had lost. Depots now wait for their hand-over too.

**Fix.** [The author's word](../the-authors-word.md): no node is marked until it says that it owes nothing from before that time.

**Tests.** `depot_that_has_lost_a_scope_has_not_delivered_until_it_has_handed_it_over`, and `tablets_are_destroyed_as_soon_as_the_office_says_that_they_have_delivered`.

**What is left.** The word needs 0.8.0 on the author and on the peer that marks it.
