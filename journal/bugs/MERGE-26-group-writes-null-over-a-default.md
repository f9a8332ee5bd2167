# MERGE-26: a group wrote NULL over a default that was still to come

- **Found by:** an independent model-run test of merges.
- **How it showed:** A late row of a `together` table kept NULL for a new `gen_random_uuid()` column.
- **Cause:** An update carried every column of the group, also one with no cell yet.
- **Fix:** It leaves such a column to the depot.
- **Test:** `group_writes_null_over_a_default_that_is_yet_to_be_filled_in`.
- **Cost:** None.
