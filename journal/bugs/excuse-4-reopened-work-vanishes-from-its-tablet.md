# EXCUSE-4: a row that a tablet has reopened or referred to offline vanishes from it

**Found by** an independent model-run review of the design.

**How it showed.** It was missing from the tablet's sync until the head office had sent it back. The manual had that as a limit.

**Cause.** The tablet judged only its inserts, for fear of bringing back what a mate had closed.

**Fix.** It judges the rows in those periods whose time, exception or keys it has written unheard, and what its own unheard rows elsewhere in the region refer to. A row that a mate has closed meanwhile stays for one more quarter.

**Tests.** `--case EXCUSE-4`.
