# USHER-4: withdrawing a grant option takes a concurrent plain grant away

**Found by** an independent model-run test of the changes of rights.

**How it showed.** One depot ran `REVOKE GRANT OPTION FOR SELECT ON jobs FROM ann`, who had nothing there, and the other `GRANT SELECT ON jobs TO ann`. She could not read the table on either node.
Both orders leave her the privilege, and nobody revoked it. `REVOKE ADMIN OPTION FOR` does the same to a membership. It errs on the safer side, and a new grant mends it. 0.7.0 has it too.

**Cause.** `state_list` states the hold that is left on its depot, which is "not held", and that meets the grant on the safer side. `revoke_role` does likewise.

**Open.**

**Tests.** `--case USHER-4`, and its control in `cases_roles_concurrent_options.py`.
