# GRANT-17: a deleted row's photograph counted as delivered

Found by an independent model-run test of the office's view.

**How it showed.** The office deleted a row whose photograph was half sent, and restarted. It said that the tablet had delivered, and after a wipe `undelete` gave `58P01`.

**Cause.** The office counted a file with no row only from its memory, or from a connected author's offer.

**Fix.** [The author's word](../the-authors-word.md): no node is marked until it says that it owes nothing from before that time.

**Tests.** `tablet_that_owes_the_photograph_of_a_row_that_the_office_deleted_has_not_delivered`, and `tablets_are_destroyed_as_soon_as_the_office_says_that_they_have_delivered`.

**What is left.** The word needs 0.8.0 on the author and on the peer that marks it.
