# SEC-14: refused greetings left a backlog that stalled sync

**How it showed.** After 10 s of greetings with a false chain of 64 certificates, an honest tablet's one row took 30 s.

**Cause.** Each cost 195 signature checks under the membership's lock, in a job that outlived its connection.

**Fix.** A caller is judged before it may take the lock. A chain is followed to a trusted node first and verified from that end, so a false one costs
one certificate. A caller waits for one of 16 turns in its connection's own task.

**Tests.** `greetings_of_a_revoked_tablet_leave_no_backlog_that_stops_sync`.

**Cost, and what is left.** Nothing measurable.
