# MERGE-18: a listed overlap stopped updates and changes of type

- **Found by:** an independent model-run test of merges. QUERY-3 is the same bug.
- **How it showed:** Both failed with `23P01`, although they left the overlap no worse.
- **Cause:** Only unique keys had the exemption.
- **Fix:** Two rows that overlap in the committed state may go on doing so.
- **Test:** `listed_overlap_stops_a_change_of_type`, `listed_overlap_stops_an_update_that_leaves_it_no_worse`, `rows_that_a_merge_made_overlap_take_edits_that_are_no_worse`.
- **Cost:** None.
