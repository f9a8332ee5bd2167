# DRIVER-28: a file of rules could not define a function that sets scopes

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** A later statement failed because the function did not exist.

**Cause.** The fix of CLIENT-8 left its definition out of the rehearsal.

**Fix.** Definitions are rehearsed.

**Tests.** `--case DRIVER-28`.

**Cost.** None that was noticed.

**What is left.** If the file also calls that function, the rehearsal carries the call out.
