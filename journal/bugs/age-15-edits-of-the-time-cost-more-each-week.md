# AGE-15: if edits set the time column, a week's cost grows steeply

**Found by** an independent model-run test of ageing.

**How it showed.** With `updated_at` as the time column, 60 updates of 200 rows cost a tablet 21 s of CPU in week 19.

**Cause.** Each edit moved its row, and each pair of periods that a row has lived in has records of its own.

**Fix.** A later time moves nothing until the period closes. [What periods cost](../period-costs.md) has the rule.

**Tests.** `--case AGE-15`.

**What is left.** An earlier time still moves the row.
