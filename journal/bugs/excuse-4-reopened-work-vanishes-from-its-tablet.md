# EXCUSE-4: a row that a tablet has reopened or referred to offline vanishes from it

**Found by** an independent model-run review of the design.

**How it showed.** It was missing from the tablet's sync until the head office had sent it back. The manual had that as a limit.

**Cause.** The tablet judged only its inserts, for fear of bringing back what a mate had closed.

**Open.** We had the tablet also carry the rows that it had reopened or referred to unheard, and both cases passed. But its copy is stale, so that revived deleted rows on its mates
([TITHE-5](TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md)), which is worse. A fix needs a carry that mates hold back until a depot has cleared it, as they do a fetch.

**Tests.** `--case EXCUSE-4`.
