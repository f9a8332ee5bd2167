# AGE-18: after five months of edits that set the time column, the depot refuses honest tablets

**Found by** an independent model-run test of ageing.

**How it showed.** In week 21 or 22 the depot said that each tablet had made more heads than an honest one does.

**Cause.** The records of [AGE-15](age-15-edits-of-the-time-cost-more-each-week.md) are heads, and the allowance counted no periods.

**Fix.** Such edits make no records, and each period adds to the allowance. [What periods cost](../period-costs.md) has both.

**Tests.** `--case AGE-18`.
