# TOOLS-234 and 235: gaps in the guard for the last keeper

**Found by** an independent model-run test of TOOLS-202's fix.

**How it showed.** A new depot revoked the only one with 30 photographs, if that one had written them after the join (234), or if the new one synced only rows (235).

**Cause.** Later attachments were left to their authors, even if the author was the depot being revoked. And a depot that had not been asked was taken to lack them.

**Fix.** That depot's own attachments count too, and it is taken to have one until it says otherwise.

**Tests.** `cases_photos_retired_keepers.py`.

**Cost.** A connected depot that keeps writing attachments can be revoked only by force.

The set-up of `revoked_depot_says_its_attachments_have_reached_a_depot` revokes such a depot on purpose, so it now passes `force`. Its assertions are the same. A model that had not written the fix made that change.
