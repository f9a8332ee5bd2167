# TOOLS-202: a replaced depot took its photographs with it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The only depot's machine was replaced as the manual says. The new one was ready and in sync, the old one was revoked, and none of 60 photographs could be read.

**Cause.** Readiness, the status and the guard for the last full depot all counted rows alone.

**Fix.** A keeper warns while it lacks attachments from before it got its scopes, and does not revoke a connected depot that may be the last to have one. Later attachments do not count: their authors keep them
until two keepers have them, and a busy fleet always has some on the way, so a stolen depot could never have been revoked without force. To refuse logins until all have come could take days.

**Tests.** `--case TOOLS-202`.

**Cost.** Revoking a connected depot can wait for a scan of the attachments. The warning also stands while an old attachment is only on an absent tablet.

**Limit.** A depot that is out of reach can be revoked, since it may be dead. Only the warning tells then. Nor does a third depot know what the new one lacks, so the manual has the new one make the call.
