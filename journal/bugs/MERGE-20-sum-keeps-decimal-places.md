# MERGE-20: a sum never lost decimal places

- **Found by:** an independent model-run test of merges.
- **How it showed:** `round(total, 2)` returned 33.33 and committed 33.3300000000000000.
- **Cause:** A sum of `numeric`s has the places of its longest term.
- **Fix:** A tally says how many places its writer left, if that is fewer. The last write's count holds, as far as only zeros go.
- **Not chosen:** Writing a set. The tallies' places would remain, and concurrent additions would be listed.
- **Test:** `sum_never_loses_decimal_places`, `rounded_sum_keeps_its_places_and_a_late_addition`.
- **Cost:** Four bytes in such a tally, in a form that 0.4.0 never wrote.
