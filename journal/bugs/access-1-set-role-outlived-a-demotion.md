# ACCESS-1: `SET ROLE` outlived a demotion

**Found by** an independent model-run test of access.

**How it showed.** A demoted superuser whose session had run `SET ROLE siding` went on making invites.

**Cause.** Rights were looked up for `current_user` alone.

**Fix.** A session has a right only if both its role and its login have it now. The same mistake let the session change the password of the role that it had set, and see or end that role's sessions. Those now ask `acts_as`.

**Tests.** `--case ACCESS-1`.

**Cost.** One more lookup in memory for each statement that writes.
