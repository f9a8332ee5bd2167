# TITHE-4: a late edit of any column brings back a row that was closed and has aged

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet set the note of an open visit and stayed away, and the head office closed the visit. On the tablet's return 19 weeks later, the aged visit came back to every tablet. In 0.7.0 it stays away.

**Cause.** `carry_unheard` now judges every row with an unheard write, by the tablet's own copy. An overdue tablet is not sent the period's later writes, so `unless` still holds there.

**Fix.** A tablet judges a row only if its unheard write was of the location, the time, a key to another row, or a column of `unless`. After such a write its copy of the other columns may still be stale, and the row then stays for one more quarter.

**Tests.** `--case TITHE-4`.
