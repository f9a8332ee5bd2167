# CORE-134: a copy takes the tablet's first scope

**Found by** an independent model-run test of LIMIT-4's fix.

**How it shows.** A tablet with two scopes inserts a child before its parent. The audit row goes to the tablet's first scope, and not to the child's.

**Cause,** not proved. The copy's scope is chosen at its insert, when the child has none yet. This is the fourth bug of that choice, which should move to the commit.

**Open.** No fix has been tried. Its case in `cases_security_scopes_of_copies.py` is expected to fail.
