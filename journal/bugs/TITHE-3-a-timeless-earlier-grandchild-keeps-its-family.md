# TITHE-3: a grandchild with no time keeps an old family from before the rule on the tablets

**Found by** an independent model-run test of ageing.

**How it showed.** Three large tables with rules, each the scope parent of the next. The visit was old, and its reading and that one's mark had no time. All three were still on the tablet after 37 weeks. 0.7.0 does the same.

**Cause.** By reading: the fix of AGE-17 moves only the timeless children of the replaced rows (`Replacer::timeless`). Their own timeless children stay in the region, and so keep their ancestors.

**Fix.** The replacement moves the descendants that have no time at any depth.

**Tests.** `--case TITHE-3`.
