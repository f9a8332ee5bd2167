# TOOLS-234 and 235: gaps in the guard for the last keeper

**Found by** an independent model-run test of TOOLS-202's fix.

**How it showed.** A new depot revoked the only one with 30 photographs, if that one had written them after the join (234), or if the new one synced only rows (235).

**Cause.** Later attachments were left to their authors, even if the author was the depot being revoked. And a depot that had not been asked was taken to lack them.

**Fix.** That depot's own attachments count too, and it is taken to have one until it says otherwise.

**Tests.** `cases_photos_retired_keepers.py`.

**Cost.** A connected depot that keeps writing attachments can be revoked only by force.

The set-up of `revoked_depot_says_its_attachments_have_reached_a_depot` revokes such a depot on purpose, so it now passes `force`. Its assertions are the same. A model that had not written the fix made that change.

## From a third depot

**How it showed.** A depot with `--attachments-mb` revoked the old keeper, whose successor had 0 of 30 photographs.

**Cause.** The guard went by what the revoker has yet to fetch, and such a depot fetches nothing.

**Fix.** If it knows of any attachment, it refuses to revoke a connected keeper, unless another connected one has had those scopes for as long. The error says to revoke on the successor.

**Cost.** It refuses even when the successor has everything, since no message tells it so.

**What is left.** A revoker that has no connection to the keeper cannot tell it from a dead one, which must stay revocable. An expected failure shows that. And an older keeper is taken to have what the revoked one has just written.
