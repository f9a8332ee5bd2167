# YARD-2: a retiring depot went on taking work

Found by an independent model-run test of the operator's tools.

**How it showed.** `siding.revoke` succeeded with no `force`. The old depot confirmed about 40 more commits, which its wipe erased. Cut off just after the call, it took a scope over from a tablet, which deleted its only copy.

**Cause.** The depot's word was about one moment. Afterwards it only stopped vouching, for a minute.

**Fix.** It stops taking work before it takes its claim: clients' commits, hand-overs and strict copies. It checks once beforehand, so that a call which is bound to fail disturbs nobody. The stop is stored. A time limit would not do, since the depot may never hear of its revocation. So it ends when the asker still talks to it a minute later, when the asker has left the fleet, or when the depot joins again.

**Tests.** The two cases of YARD-2, and `depot_that_has_given_its_word_takes_no_work_after_a_restart`.

**Cost.** A call that is cancelled just after the word costs that depot a minute of writes. If the asker dies just then, it costs all until the asker is back or revoked. Each client's commit takes one more shared lock.

**What is left.** A depot that is revoked with `force` gives no word, and goes on confirming commits. A depot of 0.7.0 does so in any case.
