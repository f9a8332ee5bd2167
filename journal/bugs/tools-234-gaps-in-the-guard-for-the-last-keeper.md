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

## With no connection

**How it showed.** The old keeper was revoked while it was switched off, or on a depot that reached only its successor.

**Cause.** Both guards let any depot go that was out of reach, so that a dead one could be revoked.

**Fix.** Only the operator can tell a dead depot from an absent one, and says so with `force`. A keeper refuses while it lacks attachments from before its
own scopes that no connected keeper has, and that are not listed as lost. Any other depot takes an absent one for a keeper.

**Not chosen.** Going by when other depots last saw it. That news is up to five minutes old, and passes only between full depots.

**Cost.** A depot that dies before its successor has its attachments is revoked only by force.

**What is left.** An older keeper is taken to have what the revoked one has just written. As with a tablet, `siding.reached_depot()` tells of a depot's own work.
