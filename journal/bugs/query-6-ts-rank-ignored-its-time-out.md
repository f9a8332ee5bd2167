# QUERY-6: `ts_rank` ignored its time-out

**Found by** an independent model-run test of queries.

**How it showed.** It ran for minutes after a time-out of 1 s.

**Cause.** Its loop over pairs never looked up.

**Fix.** It checks for each pair of lexemes.

**Tests.** `--case QUERY-6`.

**Cost.** None that was noticed.
