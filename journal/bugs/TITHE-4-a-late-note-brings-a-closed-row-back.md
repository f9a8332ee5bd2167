# TITHE-4: a late edit of any column brings back a row that was closed and has aged

**Found by** an independent model-run test of ageing.

**How it showed.** A tablet set the note of an open visit and stayed away, and the head office closed the visit. On the tablet's return 19 weeks later, the aged visit came back to every tablet. In 0.7.0 it stays away.

**Cause.** `carry_unheard` now judges every row with an unheard write, by the tablet's own copy. An overdue tablet is not sent the period's later writes, so `unless` still holds there.

**Fix.** That of [TITHE-5](TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md).

**Tests.** `--case TITHE-4`.
