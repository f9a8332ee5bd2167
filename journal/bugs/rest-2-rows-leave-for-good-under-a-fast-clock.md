# REST-2: if the head office's clock runs ahead, rows leave early and do not come back

**Found by** reading the design, when ageing was written.

**How it showed.** With a clock 100 days ahead, a row of that day left the tablet.

**Cause.** A cut-off is never taken back, and nothing judged a period afterwards.

**Fix.** While the calendar is ahead of both this clock and a peer's, the sweep brings back the rows that are young by those. Retiring goes by the clock too. [Judging rows by their values](../judging-rows.md) has the options.

**Tests.** `--case REST-2`.

**What is left.** Those rows, and new ones, stay until the date that the wrong clock had reached.
