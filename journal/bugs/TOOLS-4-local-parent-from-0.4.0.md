# TOOLS-4: children of a local scope parent stayed on their node

- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** In a fleet that had set this up under 0.4.0, new rows were confirmed and never sent, and a new parent panicked.
- **Cause:** The fix of QUERY-1 refused only the DDL.
- **Fix:** No row enters or leaves the local scope by a rule. New rows fail, and the stranded ones are listed on their node.
- **Not chosen:** Sending them by itself. Only the administrator knows which scope they belong in.
- **Test:** `children_of_a_table_that_was_made_local_before_the_upgrade_stay_on_their_node`, `rows_that_a_local_parent_stranded_are_listed_until_they_are_sent`.
- **Cost:** `siding.conflicts` reads all of such a table.
