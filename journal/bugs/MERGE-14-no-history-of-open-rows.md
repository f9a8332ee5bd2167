# MERGE-14: a tablet showed no history of rows with no scope

- **Found by:** an independent model-run test of merges.
- **How it showed:** A row with a NULL scope that was inserted and deleted offline was in no node's history.
- **Cause:** A node that lacks scopes hides a scoped table's entries in the global scope, as being from before the rule.
- **Fix:** An entry records whether the rule itself had put the row on every node.
- **Test:** `tablet_has_no_history_of_rows_with_no_scope`.
- **Cost:** One bit of the page's format, which is 0 in older pages. Their entries stay hidden.
