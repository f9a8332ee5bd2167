# SEASON-102: an orphan whose time is far ahead leaves, and is retired

**Found by** reading, in an independent model-run test of ageing.

**How it showed.** A photo dated ten years ahead left with the period of its deleted visit.

**Cause.** With no period for its time it is in its parent's, and only the parent's carry took it along.

**Fix.** It is judged by its own time, and carried from quarter to quarter.

**Tests.** `--case SEASON-102`.
