# OPS-30: a depot whose backup knows no member answers at once

**Found by** an independent model-run test of restores, as a lead.

**How it shows.** A founder is backed up, tablets join, and it is restored. It answers without their rows until they call. Nothing is lost.

**Cause.** A restored node waits for the members that its roster names, and this roster names none.

**Not fixed.** That backup is the same as one of a node that has always been alone. To wait would leave every such node refusing logins after a restore, or a move to another disk, until an operator told it to go on.
A backup that is made after the first invite does not have the fault ([TOOLS-408](tools-408-a-backup-with-only-invites.md)).

**Test.** `--case OPS-30` is expected to fail.
