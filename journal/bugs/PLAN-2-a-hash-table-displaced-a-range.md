# PLAN-2: a correlated subquery hashed its table, and was quadratic under a common key

- **Found by:** an independent model-run comparison of plans with PostgreSQL.
- **How it showed:** Finding each reading's predecessor took over 45 s if one asset had a third of 300,000 rows.
- **Cause:** A probe was priced by the average rows for each key, and displaced an index that also served the range and the order.
- **Fix:** A hash table takes the place of an index only for a look-up by one key, with no range or order. Both then test the same rows, whatever the skew.
- **Test:** `--case PLAN-2`.
- **Cost:** With evenly spread keys such a subquery seeks for each row, as in 0.6.0.
