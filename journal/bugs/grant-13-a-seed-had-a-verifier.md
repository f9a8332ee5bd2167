# GRANT-13: a seed has the application's verifier

**Found by** an independent model-run test of roles. It is open.

**How it shows.** Whoever has a seed can guess offline at the password of each role that is allowed on tablets. `--case GRANT-13` is expected to fail.

**Cause.** Published verifiers are rows without a scope, and a seed has all rows that its heads cover.

**A fix that was undone.** The seed left those rows out, and the audit that ends the new node's first round fetched them. That passed on a quiet fleet. But the node was ready before the audit, so one that went offline at once
refused the application's login until it came back. Reading the audit showed that waiting for it is no cure. It repairs only while both nodes' heads agree, which on a busy depot can take minutes, a seeded mate has the same gap,
and the depot logs each such repair as damage. A crew that is locked out for a week is worse than the leak, since [WARD-4](ward-4-a-tablets-password-opened-every-depot.md) keeps the recipe's password off depots.
`seeded_tablet_that_goes_offline_at_once_takes_the_fleets_login` guards the next attempt.

| Not built | What is wrong with it |
| --- | --- |
| Give the seed heads from before those rows | Heads are signed, and earlier ones are not kept. |
| Have a depot write the verifiers anew at each join | Only a full depot can, and every node would get them 3,000 times. |
| Seal them for each tablet's key | A join would need a full depot, and 0.7.0 could not read them. |
| Put them in a scope of their own, which every node holds and no seed has | The one that looks sound. 0.7.0 does not know the scope, so it needs a feature. |
