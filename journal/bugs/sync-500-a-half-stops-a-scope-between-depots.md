# SYNC-500: half a transaction stops a scope between depots

A tablet commits in scopes A and B. A depot with only A applies that half, since it ignores dependencies in scopes that it lacks. The tablet goes offline before B's half reaches any depot,
or the only depot with that half dies. Every later batch of the first depot has the half, so a depot with A and B holds them all back.

Nothing is lost: the held batches are on the second depot's disk, and a tablet that calls it gets its own transactions past them. But its queries and its crews do not see the others' work in A.

The options are in [regional-depots.md](../regional-depots.md#half-a-transaction). Open.
