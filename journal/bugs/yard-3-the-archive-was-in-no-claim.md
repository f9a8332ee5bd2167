# YARD-3: the archive of lost updates was in no claim

Found by an independent model-run test of the operator's tools.

**How it showed.** The head office was revoked while the second full depot was away. It had the only copy of an archived lost update.

**Cause.** A claim leaves out what nodes write by themselves, and a depot writes the archive by itself.

**Fix.** A depot's word needs the archive on one full depot that remains. To count it as any other work was tried first. That refused the case's control, whose fleet is left with one full depot and no backup, and such a depot archives by itself anyway.

**Tests.** `depot_is_revoked_with_the_only_copy_of_an_archived_lost_update`.

**What is left.** The record of a cast's originals is still left out. That was not tried.
