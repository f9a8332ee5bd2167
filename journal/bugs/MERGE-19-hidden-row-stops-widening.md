# MERGE-19: a hidden row stopped a change of type

- **Found by:** an independent model-run test of merges.
- **How it showed:** Widening the key failed with `23505`.
- **Cause:** The first listed row had to answer for the key, and here only hidden rows are listed.
- **Fix:** Every hidden row is excused.
- **Test:** `row_that_is_set_aside_stops_a_change_of_type`.
- **Cost:** None.
