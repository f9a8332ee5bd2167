# QUERY-1: a scope parent could be made local (also OPS-7)

- **Found by:** an independent model-run test of queries, and one of operations.
- **How it showed:** The children's new rows stayed on their node while `reached_depot()` was true.
- **Cause:** Foreign keys were judged by their scope roots, and the child's root was the local parent itself. Only rules
  with no key had a check of their own.
- **Fix:** That check now covers every scope rule.
- **Test:** `children_that_take_their_scope_from_a_local_table_still_replicate`,
  `replicated_table_follows_its_scope_parent_into_the_mode_local`.
- **Cost:** None. A fleet that already has such a table, or gets one by a fork, is not mended.
