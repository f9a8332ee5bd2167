# WARDEN-3: a superuser's member was allowed on tablets

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** `siding.allow_on_tablets` refuses a superuser, but took a member of one, and such a membership could be granted later. Every tablet then had the verifier of a login that can `SET ROLE` to a superuser on a depot.

**Cause.** Only the role's own attribute was looked at.

**Fix.** Each statement that would let a role on tablets become a superuser fails. If two depots bring it about, the role does not log in there.

**Tests.** `no_tablet_has_the_verifier_of_a_login_that_can_become_a_superuser`.
