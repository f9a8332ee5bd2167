# TOOLS-408: a restored depot did not wait for the tablets that it had invited

**Found by** an independent model-run test of restores.

**How it showed.** Its backup was from between the making of the first invites and their use. It answered at once, without the tablets' rows.

**Cause.** It waited only for members, and its roster had none.

**Fix.** If it listens for peers, and has invites but no other member, it waits for one to call.

**Test.** `--case TOOLS-408`.

**Cost.** If none of those invites was ever used, it needs `siding skip-absent-peers`, and says so.

**What is left.** A backup from before any invite: [OPS-30](ops-30-a-backup-that-knows-no-member.md).
