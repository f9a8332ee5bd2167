# POINTS-5: a count was refused for what its variable had once held

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0, before the release.

**How it showed.** `SELECT * INTO r FROM stock; r.qty := 60; UPDATE stock SET qty = r.qty` failed with `0A000`. It ran in 0.5.0, and the manual's refusal does not cover it.

**Cause.** A variable that had held the total counted as made of it for the rest of its call.

**Fix.** An assignment that succeeds replaces what its target was made of. Each plan keeps the variables as it was given them, so `SELECT 0, n INTO n, other` and a loop's later rows still carry the total.
A cursor's rows count as made of all that its variables ever held, and an array keeps its total when one element is assigned.

**Tests.** `--case POINTS-5`, and more forms in the random case of LOSSES-2.

**What is left.** A choice such as `coalesce(counted, r.qty)` is refused even if it takes the count, and so is another column of a function that returns the total.
