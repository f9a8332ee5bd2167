# WARDEN-11: a definer said that it lends nothing

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** In a fleet with roles, creating a `SECURITY DEFINER` function warned that it would run with its caller's rights. It ran with its owner's.

**Cause.** The warning of 0.6.0 did not ask about the feature.

**Fix.** It warns only without the feature.

**Tests.** `definer_that_lends_rights_does_not_say_that_it_lends_none`.
