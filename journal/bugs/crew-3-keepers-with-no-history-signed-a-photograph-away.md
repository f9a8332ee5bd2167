# CREW-3: keepers with no history signed a photograph away

Found by an independent model-run test of sync.

**How it showed.** Two regional depots had `--history-days 0`. The head office deleted a row before its photograph had come, the tablet was safe, and an undo gave `58P01`.

**Cause.** A keeper with no history signs for a file with no row without fetching it, and two such receipts ended the custody.

**Fix.** Only a full depot can undo. So a regional depot with no history passes such an offer on, and signs only after a full depot has.

**Tests.** `head_office_gets_a_deleted_photograph_that_keepers_with_no_history_have_signed_for`.

**Cost.** Behind such a depot, the file is owed until a full keeper is in reach.

**What is left.** No node knows another's setting. A full depot with no history still signs without the bytes (`head_office_gets_a_deleted_photograph_that_full_depots_with_no_history_have_signed_for`, expected to fail). And two keepers with no history that have signed for a live row free the file at its delete, even if the head office has yet to fetch it.
