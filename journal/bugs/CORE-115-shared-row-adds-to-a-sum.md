# CORE-115: a constant counted as an addition, since its subquery read the sum

- **Found by:** an independent model-run test of the core.
- **How it showed:** Under `sum_or_set`, `SET (qty, note) = (SELECT 48, 'was ' || qty)` added the difference, so two nodes' counts did not agree on 48.
- **Cause:** All outputs of the subquery counted as reading what any of them read.
- **Fix:** An output that reads no column sets the sum.
- **What is left:** An output that reads another column still adds, since that is not traced through the subquery's plan. It has an expected failure.
- **Cost:** Not measured.
- **Test:** `cases_policies_shared_rows.py`.
