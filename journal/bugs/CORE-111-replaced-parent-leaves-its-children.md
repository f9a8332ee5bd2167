# CORE-111: a depot replaced a parent in another scope, and the children followed only later

- **Found by:** an independent model-run test of the core.
- **How it showed:** After a delete and an insert under a deferred key, a tablet showed the child without its parent for some seconds.
- **Cause:** A depot left all children of a key that it had written to its upkeep.
- **Fix:** If the deleted row was of another scope than its heir, the commit moves them, as on a tablet. Children in the global scope must first be closed, and so still wait for the upkeep.
- **Cost:** Such a commit writes the children too.
- **Test:** `children_move_together_with_a_parent_that_a_depot_replaces`.
