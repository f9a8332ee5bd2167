# GRANT-13: a seed had the application's verifier

**Found by** an independent model-run test of roles.

**How it showed.** Whoever had a seed could guess offline at the password of each role that is allowed on tablets.

**Cause.** Published verifiers are rows without a scope.

**Fix.** A seed leaves those rows out. Its heads still cover them, so the audit that ends the new node's first round fetches them. Sealing them for each tablet would have needed a full depot at every join, and 0.7.0 could not read them.

**Test.** `--case GRANT-13`, and `seeded_tablet_gets_the_verifier_that_its_seed_lacks`.

**Cost, and what is left.** For a few round trips after it is ready, a seeded tablet refuses those roles. Seeds of 0.7.0 have the verifiers, and so has a folder that is restored from a backup with `--as-seed`.
