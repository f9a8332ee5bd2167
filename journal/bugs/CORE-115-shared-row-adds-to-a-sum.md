# CORE-115: a constant counted as an addition, since its subquery read the sum

- **Found by:** an independent model-run test of the core.
- **How it showed:** Under `sum_or_set`, `SET (qty, note) = (SELECT 48, 'was ' || qty)` added the difference, so two nodes' counts did not agree on 48.
- **Cause:** All outputs of the subquery counted as reading what any of them read.
- **Fix:** An output merges as it would in a subquery of its own. The sum is followed through the subquery's plan, and counts as read if it reaches that output or chooses rows.
- **First attempt:** Only an output that read no column at all set the sum.
- **Cost:** A walk of the subquery's plan for each row that such a statement updates. It was not measured.
- **Test:** `cases_policies_shared_rows.py`.
