# OPS-30: a depot whose backup knows no member answers at once

**Found by** an independent model-run test of restores, as a lead.

**How it shows.** A founder is backed up, tablets join, and it is restored. It answers without their rows until they call. Nothing is lost.

**Cause.** A restored node waits for the members that its roster names, and this roster names none.

**Fixed** by a rule in place of a guess from the roster's size, which [TOOLS-408](tools-408-a-backup-with-only-invites.md) had added and which a revoked node or a newcomer fooled (TOOLS-437).
A restored founder that listens waits for a peer that knew it: one that remembers a later run, or that joined before the restore. The time of the restore is stored, since a trial of the rule forgot it at a restart.

That backup is the same as one of a node that has always been alone, which was the reason to leave it. Such a node now needs `siding skip-absent-peers` if it listens. A wrong answer is worse than a wait that says what to do.

**Test.** `--case OPS-30` and `--case TOOLS-437`.
