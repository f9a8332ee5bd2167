# SYNC-500: half a transaction stops a scope between depots

A tablet commits in scopes A and B. A depot with only A applies that half, since it ignores dependencies in scopes that it lacks. The tablet goes offline before B's half reaches any depot,
or the only depot with that half dies. Every later batch of the first depot has the half, so a depot with A and B holds them all back.

Nothing is lost: the held batches are on the second depot's disk, and connected tablets make a detour to it and get their own transactions past them (`a_crews_work_passes_half_a_transaction_to_the_second_depot`).
But its queries and its crews do not see the work in A of tablets that have gone again.

The options are in [regional-depots.md](../regional-depots.md#half-a-transaction). Open.
