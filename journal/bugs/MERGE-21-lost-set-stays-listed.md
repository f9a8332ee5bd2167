# MERGE-21: a lost set stayed listed after the sum was given its value

- **Found by:** an independent model-run test of merges.
- **How it showed:** A lost set to 50 was still listed after `SET qty = 50`.
- **Cause:** The bytes were compared, and those of a set include the additions that it has seen.
- **Fix:** A sum's values are compared.
- **Test:** `lost_set_stays_listed_when_the_sum_is_given_its_value`.
- **Cost:** None.
