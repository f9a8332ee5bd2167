# BALLAST-4: a tablet that gets a scope back shows none of it

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** A tablet wrote in scope 3, was given scope 4 in its place, and got 3 back 35 days later. It showed no rows and could not write, since the head office's batch was held back for "the rest of a transaction" in scope 3. A restart of the tablet ended that.

**Cause.** Not traced by the check. It needs a write of the tablet's own, a retention rule and some days: without any one of them the same steps pass.

**Tests.** `--case BALLAST-4`.
