# WARDEN-8: a delete took a duplicate that a policy hides

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** Two logins inserted the same key while apart, in a table with `set_aside` and a policy that gives each its own rows. The one whose row showed deleted it, and the other's row went too.

**Cause.** A delete also deletes the rows that would show in its place, and asked no policy about those.

**Fix.** A transaction that policies have limited spares the duplicates in tables that have policies.

**Tests.** `delete_spares_a_duplicate_that_a_policy_hides`.
