# PHOTO-4: two backups that overlapped left none that restored

**How it showed.** A slow backup was still running when the next began, to the same name. Both exited with 0, and the result lacked a value.

**Cause.** The first to finish removed from the shared `.blobs` what only the second had listed. In the other order, the older snapshot replaced the
newer.

**Fix.** A backup or a seed locks a file beside its destination for its whole run, and a second one is refused.

**Tests.** `overlapping_backups_leave_none_that_restores`.

**Cost, and what is left.** The destination's file system must have locks.
