# SYNC-500: half a transaction stops a scope between depots

**How it shows.** A tablet commits in scopes A and B. A depot with only A applies that half, since it ignores dependencies in scopes that it lacks. The tablet goes offline before B's half reaches any depot,
or the only depot with that half dies. Every later batch of the first depot has the half, so a depot with A and B held them all back, and saw no work in A of tablets that had gone again.

**Fix.** [Lanes that share no row with the half pass it](../lane-ties.md). The others still wait, on the second depot's disk.

**What is left.** A tablet that has written one of the half's rows has that write in its lane before all of its later ones. A head has no gaps and only its writer can sign one, so no depot can pass the later work alone.
It passes if that tablet calls the second depot. [Passing held work on](../ending-waits.md) does not help, since the wait is a full depot's already.

**Tests.** `a_half_whose_author_is_away_stops_no_other_work_between_depots`, `simulation/halved.rs`, and the cases of SYNC-500.
