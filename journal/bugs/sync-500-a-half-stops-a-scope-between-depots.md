# SYNC-500: half a transaction stops a scope between depots

**How it shows.** A tablet commits in scopes A and B. A depot with only A applies that half, since it ignores dependencies in scopes that it lacks. The tablet goes offline before B's half reaches any depot,
or the only depot with that half dies. Every later batch of the first depot has the half, so a depot with A and B held them all back, and saw no work in A of tablets that had gone again.

**Fix.** [Lanes that share no row with the half pass it](../lane-ties.md). The others still wait, on the second depot's disk.

**Tests.** `a_half_whose_author_is_away_stops_no_other_work_between_depots`, `simulation/halved.rs`, and the cases of SYNC-500.
