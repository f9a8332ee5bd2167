# DEFAULT-4: two updates blended into a verdict that nobody gave

**Cause.** An UPDATE wrote only the columns that it changed. One node set `safe = true`, and another `safe = false, note = 'cracked'`, where `safe` was false already.
The row then said that a cracked rail was safe.

**Fix.** The row still says so, but the repeated value now travels, and is listed as `update_unchanged`. It does not win, since an ORM's stale `safe = true` would then
undo a real `false`. See [lost-updates.md](../lost-updates.md).

**Test.** `merge_makes_a_verdict_that_nobody_gave`.
