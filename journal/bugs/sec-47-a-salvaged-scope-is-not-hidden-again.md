# SEC-47: a salvaged tablet refused logins for minutes, now and then

**How it showed.** `salvaged_scope_that_nobody_takes_stops_logins` failed in 3 runs of 12 after the fix of SEC-43, and in 2 of 203 when that fix left damaged nodes out.

**Cause.** The tablet hid a lost scope, and the salvage brought it back at once. A second hiding must wait two seconds after the first, and nothing looked again
when those were over, until the idle round five minutes later.

**Fix.** While logins wait for such a scope, each review of the catching up has the replica look again.

**Test.** That case, which then passed 49 runs of 49 with all of SEC-43's fix. Nothing forces the race.

**Cost.** None.
