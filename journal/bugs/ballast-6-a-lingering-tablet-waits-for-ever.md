# BALLAST-6: a tablet that lingers in a period is held back for ever

**Found by** one run of a new case of [earlier rows](../earlier-rows-and-retiring.md), and then reproduced without those.

**How it showed.** Rows had been carried from period A to period Q. Q was cut off while a tablet was away, and a transaction then wrote in A and in the region itself. The tablet held its depot's batch back, "waiting for word of rows that have moved from scope 3 to scope 3".

**Cause.** The tablet still showed Q, and so needed a [clearance](../borders.md) from A to Q. A depot writes one only if some member holds Q together with the scope that names A, and by the calendar none did any more. The tablet would have dropped Q once it was idle, which it never became.

**Fix.** For that question a member holds every period of its regions (`Clerk::companions`).

**Tests.** `--case BALLAST-6`.
