# SYNC-3, STRICT-6 and STRICT-21: a new invite in `--join` was ignored

**How it showed.** A tablet whose inviter was lost before it had synced (SYNC-3), or whose invite expired before it connected (STRICT-6), was refused
for good, whatever invite it was started with. So was a revoked node that dials nobody (STRICT-21).

**Cause.** The invite was taken up only after `Revoked` or `InviteUsed`, and only when a configured peer said so.

**Fix.** It is taken up after `InviteExpired` and `UnknownIssuer` too, and whoever called whom. Those two refusals may pass by themselves, so the
present enrolment is given up only for an invite that has not expired and is not known to be used.

**Tests.** The cases `new_invite_is_ignored_after_issuer_is_lost`, `expired_new_invite_shuts_a_tablet_out` and
`revoked_node_that_only_listens_takes_its_invite_up`.

**Cost.** None.
